package encryption

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var testSecret = NewSecret(bytes.Repeat([]byte{7}, SecretSize))

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestStreamsAndBuffersHaveOneFormat(t *testing.T) {
	for _, size := range []int{0, 1, ChunkSize - 1, ChunkSize, ChunkSize + 1, 16 * ChunkSize, 16*ChunkSize + 1, 200_000} {
		plaintext := generateBytes(size)
		writeID, sealer := testSecret.NewSealer()
		expected, opener := sealer.Seal(plaintext), testSecret.NewOpener(writeID[:])
		require.Len(t, expected, int(GetStoredSize(int64(size))))
		require.EqualValues(t, size, GetPlaintextSize(int64(len(expected))))
		var streamed []byte
		for block := range slices.Chunk(plaintext, 3*ChunkSize) {
			streamed = opener.AppendSealed(streamed, block)
		}
		require.True(t, bytes.Equal(expected, streamed), "size %d", size)
		for offset := 0; offset < size; offset += ChunkSize - 1 {
			length := min(size-offset, ChunkSize)
			storedOffset, storedLength := GetStoredRange(int64(offset), int64(length), int64(size))
			actual, err := opener.Open(nil, expected[storedOffset:][:storedLength], storedOffset)
			require.NoError(t, err)
			require.Equal(t, plaintext[offset:][:length], actual[offset%ChunkSize:][:length])
		}
	}
}

func TestAlteredChunksFailAuthentication(t *testing.T) {
	plaintext := make([]byte, 2*ChunkSize)
	writeID, sealer := testSecret.NewSealer()
	sealed := sealer.Seal(plaintext)
	require.NotEqual(t, sealed[:ChunkSize], sealed[StoredChunkSize:][:ChunkSize], "two chunks have one nonce")
	_, otherSealer := testSecret.NewSealer()
	flipped := bytes.Clone(sealed)
	flipped[StoredChunkSize+5] ^= 1
	for name, chunks := range map[string][]byte{
		"flipped": flipped, "moved": sealed[StoredChunkSize:], "truncated": sealed[:len(sealed)-1], "of another write": otherSealer.Seal(plaintext),
	} {
		_, err := testSecret.NewOpener(writeID[:]).Open(nil, chunks, 0)
		require.ErrorIs(t, err, ErrNotAuthentic, name)
	}
}

// The expected values were computed with Python's hmac module and OpenSSL's AES-GCM.
func TestStoredFormatIsStable(t *testing.T) {
	keyring, err := ParseKeyring("BwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwc=")
	require.NoError(t, err)
	require.Equal(t, "f1558de511494436", FormatKeyID(keyring.ListIDs()[0]))
	require.Equal(t, "c4c4791339c30bf439bdd00742c67db3", hex.EncodeToString(testSecret.MaskDigest(make([]byte, 16))))
	require.True(t, testSecret.MatchesVerifier([]byte("0123456789abcdef\xae\xb2\xd3\x45\x04\xf5\x61\x70\xd6\xa9\xc5\x99\xb7\x8b\xad\xf3")))
	sealed := testSecret.NewOpener([]byte("0123456789abcdef")).Seal(append(make([]byte, ChunkSize), "tyto"...))
	require.Equal(t, "2c588f5516a1a2744d4ed1b8fc057a3b6ec8bbdc", hex.EncodeToString(sealed[StoredChunkSize:]))
}

func TestMasterKeyDerivesTheSameKeysConcurrently(t *testing.T) {
	keyring, err := ParseKeyring(base64.StdEncoding.EncodeToString(testSecret.key[:]))
	require.NoError(t, err)
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			for range 100 {
				writeID, sealer := keyring.FindSecret(keyring.ListIDs()[0], nil).NewSealer()
				_, err := testSecret.NewOpener(writeID[:]).Open(nil, sealer.Seal([]byte("tyto")), 0)
				assert.NoError(t, err)
			}
		})
	}
	workers.Wait()
}

func TestVerifierMatchesOnlyItsSecret(t *testing.T) {
	verifier := testSecret.NewVerifier()
	require.True(t, testSecret.MatchesVerifier(verifier))
	require.NotEqual(t, verifier, testSecret.NewVerifier())
	require.False(t, NewSecret(make([]byte, SecretSize)).MatchesVerifier(verifier))
	require.False(t, testSecret.MatchesVerifier(nil))
	require.Equal(t, "(secret)", fmt.Sprintf("%+v", testSecret))
}

func TestParseKeyring(t *testing.T) {
	first, second := GenerateKeyLine(), GenerateKeyLine()
	keyring, err := ParseKeyring("# comment\r\n\nlost 00000000000000ab\n" + first + " " + second)
	require.NoError(t, err)
	ids := keyring.ListIDs()
	require.Len(t, ids, 3)
	require.EqualValues(t, 0xab, ids[0])
	require.Nil(t, keyring.FindSecret(ids[0], nil))
	require.NotEqual(t, keyring.FindSecret(ids[1], nil), keyring.FindSecret(ids[2], nil))

	for text, expected := range map[string]string{
		"": "does not end with a key", first + "lost 00000000000000ab": "does not end with a key", "lost x\n" + first: "line 1: expected the 16",
		first + first: "line 2: key", first + second[4:]: "line 2: expected 32 bytes",
	} {
		_, err := ParseKeyring(text)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), second[4:20])
	}
}

func BenchmarkSealAndOpen(b *testing.B) {
	for _, size := range []int{1 << 10, 16 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			plaintext := make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				writeID, sealer := testSecret.NewSealer()
				_, _ = testSecret.NewOpener(writeID[:]).Open(plaintext[:0], sealer.Seal(plaintext), 0)
			}
		})
	}
}
