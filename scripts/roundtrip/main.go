// Command roundtrip measures the round trip of a bare TCP echo between hosts, beside whatever else runs on them.
// Every host runs it with the same arguments, and prints its own latencies every 4 s.
package main

import (
	"bufio"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

const messageBytes = 8

func main() {
	port := flag.String("port", "8100", "port of every host")
	rate := flag.Float64("rate", 100, "calls a second of this host")
	flag.Parse()
	listener, err := net.Listen("tcp", ":"+*port)
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				log.Fatal(err)
			}
			go func() { _, _ = io.Copy(struct{ io.Writer }{connection}, struct{ io.Reader }{connection}) }()
		}
	}()
	time.Sleep(5 * time.Second)
	var mutex sync.Mutex
	var latencies []time.Duration
	var connections []net.Conn
	start := time.Now()
	for _, host := range flag.Args() {
		connection, err := net.Dial("tcp", net.JoinHostPort(host, *port))
		if err != nil {
			continue
		}
		connections = append(connections, connection)
		go func() {
			reader, message := bufio.NewReader(connection), make([]byte, messageBytes)
			for {
				if _, err := io.ReadFull(reader, message); err != nil {
					return
				}
				latency := time.Since(start) - time.Duration(binary.LittleEndian.Uint64(message))
				mutex.Lock()
				latencies = append(latencies, latency)
				mutex.Unlock()
			}
		}()
	}
	go func() {
		for now := range time.Tick(4 * time.Second) {
			mutex.Lock()
			slices.Sort(latencies)
			fmt.Fprint(os.Stdout, now.Unix())
			for index := range min(len(latencies), 50) {
				fmt.Printf(" %.1f", latencies[(2*index+1)*len(latencies)/100].Seconds()*1e3)
			}
			fmt.Println()
			latencies = nil
			mutex.Unlock()
		}
	}()
	for next := time.Now(); ; next = next.Add(time.Duration(rand.ExpFloat64() * 1e9 / *rate)) {
		time.Sleep(time.Until(next))
		_, _ = connections[rand.IntN(len(connections))].Write(binary.LittleEndian.AppendUint64(nil, uint64(time.Since(start))))
	}
}
