// Inventory is a stateless HTTP service that trades items between players. README.md has its calls.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"tidemark"
)

func main() {
	address := flag.String("listen", "127.0.0.1:8080", "the address to serve")
	urls := flag.String("tidemark", "redis://127.0.0.1:6384", "gateways' durable ports, with commas between")
	flag.Parse()
	client, err := tidemark.NewClient(strings.Split(*urls, ","), tidemark.Options{Patience: 5 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	if err := serve(*address, client); err != nil {
		log.Fatal(err)
	}
}

// serve returns after SIGINT or SIGTERM, once the calls under way are answered.
func serve(address string, db store) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	fmt.Println("listening on", listener.Addr())
	server := &http.Server{Handler: service{db}.routes(), ReadTimeout: time.Minute}
	stop, cancel := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer cancel()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-stop.Done():
		return server.Shutdown(context.Background())
	}
}
