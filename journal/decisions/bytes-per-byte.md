# The cost of a large byte

## Problem

A byte of a large PUT was copied 23 times in user space and passed through AES-GCM eight times. Each of its four transfers cost five copies: the
marshalling, `crypto/tls` on each side, and the buffers beneath it on each side.

## Sealing outside TLS

The data is encrypted once under a one-time key, which travels inside TLS; [the manual](../../docs/transport.md#large-payloads) has the format.
