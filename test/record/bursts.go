//go:build linux

package main

import (
	"math/rand/v2"
	"sync"
)

// runHotKeyRound overwrites one key while reads of it overlap on a few gateways, which then use relays.
func runHotKeyRound() {
	key, end := createKey("hot"), getTime()+1.5
	var clients sync.WaitGroup
	for range 3 {
		target := chooseNode()
		for range 4 {
			clients.Go(func() {
				for ; getTime() < end; sleepSeconds(0.004) {
					key.readObject(target, chooseKind("get get get head get-if-none-match"))
				}
			})
		}
	}
	for ; getTime() < end; sleepSeconds(0.02) {
		key.writeObject(chooseNode(), chooseKind("put put put put put put delete"))
	}
	clients.Wait()
	sleepSeconds(2)
}

// runIngestRound sends small PUTs of adjacent keys through all gateways, which then forward their bodies to the leader.
func runIngestRound() {
	var writes sync.WaitGroup
	for range 500 {
		writes.Go(func() {
			key := createKey("single")
			if key.writeObject(chooseNode(), "put"); rand.IntN(4) == 0 {
				key.readObject(chooseNode(), "get")
			}
		})
		sleepSeconds(0.003)
	}
	writes.Wait()
	sleepSeconds(25)
}
