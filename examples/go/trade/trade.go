// Package trade moves gold between two players, who may be on different shards.
//
//	tidemark up
//	cd examples/go && go run ./trade/demo redis://127.0.0.1
//
// A trade is one chain, so it happens whole or not at all. The cluster sees to that, even if this
// process dies half-way.
package trade

import (
	"context"
	"errors"
	"time"

	"tidemark"
)

// Pay returns true once the trade is committed, or false if the payer cannot afford it.
func Pay(ctx context.Context, session *tidemark.Session, payer, payee string, amount int64) (bool, error) {
	// The debit of 0 refuses the trade if the payee's key is not a purse.
	_, err := session.Chain(ctx,
		tidemark.Command{"DEBIT", "gold:{" + payer + "}", amount},
		tidemark.Command{"DEBIT", "gold:{" + payee + "}", 0},
		tidemark.Command{"INCRBY", "gold:{" + payee + "}", amount},
	)
	// If the outage is a long one, ask until the outcome is known.
	for doubt := new(tidemark.InDoubtError); errors.As(err, &doubt) && !doubt.Final && ctx.Err() == nil; {
		time.Sleep(100 * time.Millisecond)
		_, err = session.Resolve(ctx)
	}
	if tidemark.HasCode(err, "INSUFFICIENT") {
		return false, nil
	}
	return err == nil, err
}
