// Demo has ann pay bob twice, with gold for once. Its arguments are gateways' URLs.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"tidemark"
	"tidemark/examples/trade"
)

func main() {
	if err := run(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, urls []string) error {
	client, err := tidemark.NewClient(urls, tidemark.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	session, err := client.Session(ctx)
	if err != nil {
		return err
	}
	if _, err := session.Chain(ctx, tidemark.Command{"SET", "gold:{ann}", 100}, tidemark.Command{"SET", "gold:{bob}", 0}); err != nil {
		return err
	}
	for range 2 {
		switch isPaid, err := trade.Pay(ctx, session, "ann", "bob", 70); {
		case err != nil:
			return err
		case isPaid:
			fmt.Println("ann paid bob 70")
		default:
			fmt.Println("ann cannot pay bob 70")
		}
	}
	return nil
}
