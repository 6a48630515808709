// Pay makes one payment with package client, and waits until it is final.
//
//	go run ./examples/pay -api 127.0.0.1:PORT -token-file FILE -key order-17 earth-1:1 mars:42 1250
//
// Running it again with the same key pays nothing more.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
)

func main() {
	address := flag.String("api", "", "any replica of the payer's outpost, as host:port")
	tokenFile := flag.String("token-file", "", "a file that holds a token for that outpost")
	key := flag.String("key", client.NewKey(), "names this payment; use the same one to retry")
	flag.Parse()
	amount, err := strconv.ParseInt(flag.Arg(2), 10, 64)
	if err != nil {
		log.Fatal("after the flags, give the payer, the payee and the amount in minor units")
	}
	payment := &api.Payment{Key: *key, From: flag.Arg(0), To: flag.Arg(1), AmountMinor: amount}
	if err := pay(context.Background(), *address, *tokenFile, payment); err != nil {
		log.Fatal(err)
	}
}

func pay(ctx context.Context, address, tokenFile string, payment *api.Payment) error {
	token, err := os.ReadFile(tokenFile)
	if err != nil {
		return err
	}
	c, err := client.New(client.Config{Addresses: []string{address}, Token: string(token)})
	if err != nil {
		return err
	}
	defer c.Close()

	answer, err := c.Pay(ctx, payment)
	switch {
	case client.Unsettled(err):
		return fmt.Errorf("not settled, so run again with -key %s: %w", payment.Key, err)
	case err != nil:
		return err
	case answer.Outcome == api.OutcomeRefused:
		return errors.New("refused: " + answer.Message)
	}
	fmt.Printf("accepted as %s (replayed: %v)\n", answer.Id, answer.Replayed)

	for {
		found, err := c.GetPayment(ctx, &api.GetPaymentRequest{Id: answer.Id, WaitFor: api.StateFinal})
		if err != nil {
			return err
		}
		if found.State == api.StateFinal {
			fmt.Println("final at position", found.Entry.Position)
			return nil
		}
		if found.ExpectedFinalAt == nil {
			fmt.Printf("%s; when it will be final is not known\n", found.State)
		} else {
			fmt.Printf("%s; should be final at %v\n", found.State, found.ExpectedFinalAt.AsTime())
		}
	}
}
