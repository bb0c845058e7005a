package tidemark

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Replies come in order, and one thread serves each connection. So new requests avoid one whose
	// oldest has waited this long, or that owes this many.
	stalledAfter = 50 * time.Millisecond
	busyAbove    = 512
	// For each lane. Workers are many, and are sent no command that blocks.
	maxGatewayPipelines = 16
	maxWorkerPipelines  = 4
	asideTimeout        = time.Second
)

// Requests share a connection only if they have the same lane.
type lane uint8

const (
	// It waits for a commit, so it would hold up quick requests.
	mayWait lane = 1 << iota
	// Its caller has somewhere else to go, so it is given up as soon as the server is silent.
	hasFallback
	// It has no token. A gateway never lets such a command and a token's overtake each other.
	tokenless
	// It is a data command of no session, which the session port cannot run.
	plain
	// It is for a shard that is out of service, so it would hold up all others.
	isDown
	laneCount
)

// An endpoint is how to reach a server and log in.
type endpoint struct {
	address        string
	user, password string
	database       string
	tls            *tls.Config
	isWorker       bool
}

// A server is the connections to one gateway or worker.
type server struct {
	endpoint
	client *Client

	mu    sync.Mutex
	lanes [laneCount][]*pipeline
	// Blocking commands have a connection each. These are idle.
	spares [laneCount][]*pipeline
	pools  [laneCount]*pool
	// For the client's own questions.
	aside *pipeline
	// When it last answered a PING, which many blocked connections can share.
	pongAt      atomic.Pointer[time.Time]
	isSuspected atomic.Bool
	lookMu      sync.Mutex
	outlook     atomic.Pointer[outlook]
}

// send sends a request once.
func (s *server) send(ctx context.Context, l lane, r request) result {
	if r.blocks > 0 {
		return s.sendBlocking(ctx, l|hasFallback, r)
	}
	if s.isForDownShard(r.command) {
		l |= isDown
	}
	if r.isAlone {
		return s.sendAlone(ctx, l, r)
	}
	for {
		// Another caller's hang-up is nothing against this server.
		if got := s.shared(l).send(ctx, r); got.fate != notSent || got.err != errHungUp {
			return got
		}
	}
}

// shared keeps to the first connection that moves, so that many requests share each write.
func (s *server) shared(l lane) *pipeline {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lanes[l] = slices.DeleteFunc(s.lanes[l], (*pipeline).isClosed)
	var best *pipeline
	var shortest time.Duration
	for _, p := range s.lanes[l] {
		owed, waited := p.backlog()
		if owed <= busyAbove && waited <= stalledAfter {
			return p
		}
		if best == nil || waited < shortest {
			best, shortest = p, waited
		}
	}
	limit := maxGatewayPipelines
	if s.isWorker {
		limit = maxWorkerPipelines
	}
	if len(s.lanes[l]) < limit {
		best = s.open(l)
		s.lanes[l] = append(s.lanes[l], best)
	}
	return best
}

func (s *server) sendBlocking(ctx context.Context, l lane, r request) result {
	s.mu.Lock()
	spares := slices.DeleteFunc(s.spares[l], (*pipeline).isClosed)
	if len(spares) == 0 {
		spares = append(spares, s.open(l))
	}
	p := spares[len(spares)-1]
	s.spares[l] = spares[:len(spares)-1]
	s.mu.Unlock()

	got := p.send(ctx, r)

	s.mu.Lock()
	defer s.mu.Unlock()
	// Hanging up ends an abandoned wait, so that it takes nothing.
	if got.isSilence() || len(s.spares[l]) >= maxGatewayPipelines {
		p.close(net.ErrClosed)
	} else {
		s.spares[l] = append(s.spares[l], p)
	}
	return got
}

func (s *server) askAside(command ...string) result {
	s.mu.Lock()
	if s.aside == nil || s.aside.isClosed() {
		s.aside = s.openWith(0, func(time.Duration) bool { return false })
	}
	aside := s.aside
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), asideTimeout)
	defer cancel()
	return aside.send(ctx, request{command: command})
}

func (s *server) isSilent() bool {
	now := time.Now()
	if last := s.pongAt.Load(); last != nil && now.Sub(*last) < suspectAfter {
		return false
	}
	if s.askAside("PING").isSilence() {
		return true
	}
	s.pongAt.Store(&now)
	return false
}

// ifUseless asks in the background, for a caller that has given up. Callers whose contexts are all
// short would otherwise keep to a machine that is dead or cut off, since they never see it fail.
func (s *server) ifUseless(leave func()) {
	if s.isSuspected.CompareAndSwap(false, true) {
		go func() {
			defer s.isSuspected.Store(false)
			if s.isSilent() || s.isCutOff() {
				leave()
			}
		}()
	}
}

func (s *server) open(l lane) *pipeline {
	return s.openWith(l, func(blocks time.Duration) bool {
		if l&hasFallback != 0 && s.isSilent() {
			return true
		}
		// A gateway that is cut off fails other commands by itself, but lets these wait for ever.
		if blocks > 0 {
			return s.isCutOff()
		}
		s.look()
		return false
	})
}

func (s *server) openWith(l lane, isHopeless func(blocks time.Duration) bool) *pipeline {
	connect := func(ctx context.Context) (net.Conn, error) { return s.connect(ctx, l) }
	return openPipeline(s.client.life, connect, s.client.options.Timeout, isHopeless)
}

func (s *server) connect(ctx context.Context, l lane) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, s.client.options.Timeout)
	defer cancel()
	raw, err := s.client.options.Dial(ctx, "tcp", s.address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	// Otherwise the system would go on sending a closed connection's requests, for minutes.
	if tcp, ok := raw.(interface{ SetLinger(int) error }); ok {
		tcp.SetLinger(0)
	}
	socket := raw
	if s.tls != nil {
		config := s.tls.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(s.address)
		}
		socket = tls.Client(raw, config)
	}
	if err := s.greet(socket, l); err != nil {
		raw.Close()
		return nil, err
	}
	return socket, nil
}

var errSessionPort = errors.New("a command with no session needs the durable port (6384) or the fast port (6383)")

// greet logs in. Its replies come before any request is sent, so a refusal here leaves no doubt.
func (s *server) greet(socket net.Conn, l lane) error {
	var greetings []words
	if s.user != "" {
		greetings = append(greetings, words{"AUTH", s.user, s.password})
	} else if s.password != "" {
		greetings = append(greetings, words{"AUTH", s.password})
	}
	if s.database != "0" {
		greetings = append(greetings, words{"SELECT", s.database})
	}
	greetings = append(greetings, words{"CLIENT", "SETINFO", "LIB-NAME", "tidemark-go"})
	if s.isWorker {
		// Otherwise it would forward what has moved, and the routes would never be put right.
		greetings = append(greetings, words{"TIDEMARK", "REDIRECT"})
	}
	if l&plain != 0 {
		// Only the session port has a session without a token, which one halt would end for every caller.
		greetings = append(greetings, words{"SESSION", "INFO"})
	}
	var packed []byte
	for _, greeting := range greetings {
		packed = appendRequest(packed, nil, greeting)
	}
	if _, err := socket.Write(packed); err != nil {
		return err
	}
	from := bufio.NewReader(socket)
	for _, greeting := range greetings {
		reply, err := readReply(from, 0)
		if err != nil {
			return err
		}
		failed, _ := reply.(*CommandError)
		switch {
		case failed != nil && failed.Code == "NOPERM" && !greeting.is("SELECT"):
		case greeting.is("SESSION"):
			if failed == nil || failed.Code != "ERR" {
				return errSessionPort
			}
		case failed != nil:
			return serverError(failed.Message)
		}
	}
	return nil
}
