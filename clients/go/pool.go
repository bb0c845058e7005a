package tidemark

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// Further calls wait their turn, so that a stall cannot use up a gateway's connections.
	maxLent = 256
	// What a burst has opened is closed after this long.
	trimAfter = 5 * time.Second
)

var errNoTurn = errors.New("every connection to the gateway is waiting for a reply")

// A pool lends connections to one call at a time. A write can only be stopped by ending its
// connection, and no other call then suffers for it.
type pool struct {
	// Holds one element for each call that has its turn.
	turns chan struct{}

	mu   sync.Mutex
	idle []*pipeline
	// Closed and replaced when a connection breaks, so that those who wait try another gateway.
	broke     chan struct{}
	isTrimDue bool
}

func (s *server) pool(l lane) *pool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pools[l] == nil {
		s.pools[l] = &pool{turns: make(chan struct{}, maxLent), broke: make(chan struct{})}
	}
	return s.pools[l]
}

// sendAlone sends a request once, on a connection that ends with its call unless it is answered.
func (s *server) sendAlone(ctx context.Context, l lane, r request) result {
	from := s.pool(l)
	if err := from.awaitTurn(ctx, s.client.options.Timeout); err != nil {
		return result{fate: notSent, err: err}
	}
	if l&isDown == 0 && s.isForDownShard(r.command) {
		<-from.turns
		return s.sendAlone(ctx, l|isDown, r)
	}
	defer func() { <-from.turns }()
	p := from.take()
	if p == nil {
		p = s.open(l)
	}
	got := p.send(ctx, r)
	switch {
	case got.isSilence() && p.isClosed():
		from.noteBreak()
	case got.fate == noAnswer:
		p.close(errHungUp)
	default:
		from.put(p)
	}
	return got
}

func (o *pool) awaitTurn(ctx context.Context, timeout time.Duration) error {
	select {
	case o.turns <- struct{}{}:
		return nil
	default:
	}
	o.mu.Lock()
	broke := o.broke
	o.mu.Unlock()
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case o.turns <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-broke:
	case <-timer.C:
	}
	return errNoTurn
}

// take gives an idle connection, if there is one.
func (o *pool) take() *pipeline {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.idle) > 0 {
		last := len(o.idle) - 1
		p := o.idle[last]
		if o.idle = slices.Delete(o.idle, last, last+1); !p.isClosed() {
			return p
		}
	}
	return nil
}

func (o *pool) put(p *pipeline) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.idle = append(o.idle, p); len(o.idle) > maxGatewayPipelines && !o.isTrimDue {
		o.isTrimDue = true
		time.AfterFunc(trimAfter, func() {
			o.mu.Lock()
			defer o.mu.Unlock()
			o.isTrimDue = false
			o.keepOnly(maxGatewayPipelines)
		})
	}
}

// noteBreak closes the idle connections too. If their machine has died, each would leave a write in doubt.
func (o *pool) noteBreak() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.keepOnly(0)
	close(o.broke)
	o.broke = make(chan struct{})
}

// keepOnly closes the idle connections that were used longest ago. The caller holds the lock.
func (o *pool) keepOnly(count int) {
	extra := max(0, len(o.idle)-count)
	for _, p := range o.idle[:extra] {
		p.close(net.ErrClosed)
	}
	o.idle = slices.Delete(o.idle, 0, extra)
}
