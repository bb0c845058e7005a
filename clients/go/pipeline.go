package tidemark

import (
	"bufio"
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// A machine that has lost power breaks no connection. So a server that has owed a reply for this
	// long is sent a PING on another connection, and is silent if that is not answered in time either.
	suspectAfter    = 250 * time.Millisecond
	readBufferBytes = 32 << 10
	// A write buffer that has grown past this is not used again.
	keptBufferBytes = 1 << 20
)

var (
	errTimeout = errors.New("no reply in time")
	errSilent  = errors.New("the server is silent, or cut off from its cluster")
	errHungUp  = errors.New("the connection was ended, so that a write which was given up cannot run late")
)

// A fate is what came of sending a request once.
type fate int

const (
	// No server has seen the request.
	notSent fate = iota
	// The request may have reached the server, and its reply will never be read.
	noAnswer
	// The reply is an error.
	refused
	answered
)

type result struct {
	fate  fate
	reply any
	err   error
}

// code is the first word of a refusal.
func (r result) code() string {
	if r.fate != refused {
		return ""
	}
	return codeOf(r.err)
}

func (r result) isSilence() bool { return r.fate == notSent || r.fate == noAnswer }

// leavesDoubt reports whether the command may have run, with no reply to show for it.
func (r result) leavesDoubt() bool { return r.fate == noAnswer || r.code() == "INDOUBT" }

type request struct {
	prefix, command words
	// How much longer than usual its reply may take.
	blocks time.Duration
	sendBy lastMoment
	// It has no token, and must not run long after its call has returned.
	mustNotLinger bool
	// It has a connection to itself.
	isAlone bool
}

// An exchange is a request that has no reply yet.
type exchange struct {
	madeAt time.Time
	blocks time.Duration
	sendBy lastMoment
	// How much of the buffer it takes, while it is unsent.
	bytes int
	// Its reply must be a token and a value. Any other shape shows that replies are out of step.
	takesToken bool
	done       chan result
}

var exchanges = sync.Pool{New: func() any { return &exchange{done: make(chan result, 1)} }}

// A pipeline is one connection that many goroutines share. They append requests to a buffer, one
// goroutine writes all that has gathered, and another gives out the replies in order.
// Once it has failed it is never used again.
type pipeline struct {
	// Ends with the pipeline, and gives the reason.
	life  context.Context
	close context.CancelCauseFunc
	wake  chan struct{}

	mu     sync.Mutex
	unsent []byte
	// Oldest first. The last unsentCount have not been given to the socket.
	owed        []*exchange
	unsentCount int
	answers     int
}

// openPipeline connects in the background. While a reply is late it calls isHopeless, and fails if that says so.
func openPipeline(
	life context.Context,
	connect func(context.Context) (net.Conn, error),
	timeout time.Duration,
	isHopeless func(blocks time.Duration) bool,
) *pipeline {
	p := &pipeline{wake: make(chan struct{}, 1)}
	p.life, p.close = context.WithCancelCause(life)
	context.AfterFunc(p.life, p.failOwed)
	go p.watch(timeout, isHopeless)
	go func() {
		socket, err := connect(p.life)
		if err != nil {
			p.close(err)
			return
		}
		context.AfterFunc(p.life, func() { socket.Close() })
		go func() { p.close(p.read(socket)) }()
		p.close(p.write(socket))
	}()
	return p
}

// send waits for the reply, or for ctx to end.
func (p *pipeline) send(ctx context.Context, r request) result {
	if err := ctx.Err(); err != nil {
		return result{fate: notSent, err: err}
	}
	e := exchanges.Get().(*exchange)
	e.madeAt, e.blocks, e.sendBy, e.takesToken = time.Now(), r.blocks, r.sendBy, len(r.prefix) > 0
	p.mu.Lock()
	if p.life.Err() != nil {
		p.mu.Unlock()
		return result{fate: notSent, err: p.reason()}
	}
	before := len(p.unsent)
	p.unsent = appendRequest(p.unsent, r.prefix, r.command)
	e.bytes = len(p.unsent) - before
	p.owed = append(p.owed, e)
	p.unsentCount++
	isFirst := p.unsentCount == 1
	p.mu.Unlock()
	if isFirst {
		p.wakeWriter()
	}
	select {
	case got := <-e.done:
		exchanges.Put(e)
		return got
	case <-ctx.Done():
		return p.abandon(e, ctx.Err(), r.mustNotLinger && !r.isAlone)
	}
}

func (p *pipeline) wakeWriter() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// abandon takes a request back if it is unsent. Otherwise it keeps its place, and its reply is dropped.
func (p *pipeline) abandon(e *exchange, why error, mustNotLinger bool) result {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.takeBack(why, func(it *exchange) bool { return it == e })
	select {
	case got := <-e.done:
		return got
	default:
	}
	if mustNotLinger {
		// Nearly always the reply is about to come, and the connection can be kept.
		time.AfterFunc(stalledAfter-time.Since(e.madeAt), func() { p.hangUpOn(e) })
	}
	return result{fate: noAnswer, err: why}
}

// takeBack fails the unsent requests that are chosen. The caller holds the lock.
func (p *pipeline) takeBack(why error, isChosen func(*exchange) bool) {
	sent := len(p.owed) - p.unsentCount
	if !slices.ContainsFunc(p.owed[sent:], isChosen) {
		return
	}
	owed, rest, unsent := p.owed[:sent], p.unsent, p.unsent[:0]
	for _, e := range p.owed[sent:] {
		packed := rest[:e.bytes]
		if rest = rest[e.bytes:]; isChosen(e) {
			e.done <- result{fate: notSent, err: why}
		} else {
			owed, unsent = append(owed, e), append(unsent, packed...)
		}
	}
	p.owed, p.unsent, p.unsentCount = owed, unsent, len(owed)-sent
}

// hangUpOn keeps an abandoned write from landing on what its caller writes next. A gateway drops the
// writes of a client that has left, and one that still takes replies has not. So the whole connection
// ends, and such a write may share one only with requests that can be sent again.
func (p *pipeline) hangUpOn(e *exchange) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slices.Contains(p.owed, e) {
		p.close(errHungUp)
	}
}

// backlog gives how many replies are owed, and for how long the oldest has been.
func (p *pipeline) backlog() (int, time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.owed) == 0 {
		return 0, 0
	}
	return len(p.owed), time.Since(p.owed[0].madeAt)
}

func (p *pipeline) isClosed() bool { return p.life.Err() != nil }

func (p *pipeline) reason() error { return context.Cause(p.life) }

func (p *pipeline) write(socket net.Conn) error {
	var batch []byte
	for {
		select {
		case <-p.wake:
		case <-p.life.Done():
			return nil
		}
		// Goroutines that are ready to run may have requests for the same write.
		runtime.Gosched()
		p.mu.Lock()
		// What failOwed has called unsent must stay so.
		if p.isClosed() {
			p.mu.Unlock()
			return nil
		}
		p.takeBack(errTooLate, func(e *exchange) bool { return e.sendBy.hasPassed() })
		batch, p.unsent, p.unsentCount = p.unsent, batch[:0], 0
		p.mu.Unlock()
		if _, err := socket.Write(batch); err != nil {
			return err
		}
		if cap(batch) > keptBufferBytes {
			batch = nil
		}
	}
}

func (p *pipeline) read(socket net.Conn) error {
	from := bufio.NewReaderSize(socket, readBufferBytes)
	for {
		reply, err := readReply(from, 0)
		if err != nil {
			return err
		}
		got := result{fate: answered, reply: reply}
		if failed, ok := reply.(*CommandError); ok {
			got = result{fate: refused, err: serverError(failed.Message)}
		}
		p.mu.Lock()
		if len(p.owed) == p.unsentCount || (p.owed[0].takesToken && got.fate == answered && !hasToken(reply)) {
			p.mu.Unlock()
			return errors.New("replies are out of step with requests")
		}
		e := p.owed[0]
		p.owed[0], p.owed = nil, p.owed[1:]
		p.answers++
		p.mu.Unlock()
		e.done <- got
	}
}

func hasToken(reply any) bool {
	pair, _ := reply.([]any)
	if len(pair) != 2 {
		return false
	}
	_, ok := pair[0].(string)
	return ok
}

func (p *pipeline) failOwed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for at, e := range p.owed {
		got := result{fate: noAnswer, err: p.reason()}
		if at >= len(p.owed)-p.unsentCount {
			got.fate = notSent
		}
		e.done <- got
	}
	p.owed, p.unsent, p.unsentCount = nil, nil, 0
}

// watch keeps every request's timeout, so that no call needs a timer.
func (p *pipeline) watch(timeout time.Duration, isHopeless func(blocks time.Duration) bool) {
	ticks := time.NewTicker(suspectAfter)
	defer ticks.Stop()
	oldest := func() (waited, blocks time.Duration, answers int) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if len(p.owed) == 0 {
			return 0, 0, p.answers
		}
		return time.Since(p.owed[0].madeAt), p.owed[0].blocks, p.answers
	}
	for {
		select {
		case <-ticks.C:
		case <-p.life.Done():
			return
		}
		waited, blocks, before := oldest()
		if waited-blocks > timeout {
			p.close(errTimeout)
		} else if waited >= suspectAfter && isHopeless(blocks) {
			if _, _, after := oldest(); after == before {
				p.close(errSilent)
			}
		}
	}
}
