package tidemark

// Nothing is sent, or left to run, once its time is over. A false server stands in for a paused gateway.

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"tidemark/internal/cluster"
)

// A peer is the server's end of one connection.
type peer struct {
	net.Conn
	from *bufio.Reader
}

// next gives the next command, or nil at the end of the input.
func (p peer) next() []any {
	command, _ := Values(readReply(p.from, 0))
	return command
}

// openFalse gives a pipeline, and a function that lets it connect.
func openFalse(t *testing.T) (*pipeline, func() peer) {
	listener, may := must(net.Listen("tcp", "127.0.0.1:0")), make(chan struct{})
	connect := func(context.Context) (net.Conn, error) { <-may; return net.Dial("tcp", listener.Addr().String()) }
	p := openPipeline(background, connect, time.Minute, func(time.Duration) bool { return false })
	t.Cleanup(func() { p.close(net.ErrClosed); listener.Close() })
	return p, func() peer {
		close(may)
		socket := must(listener.Accept())
		socket.SetDeadline(time.Now().Add(time.Minute))
		t.Cleanup(func() { socket.Close() })
		return peer{socket, bufio.NewReader(socket)}
	}
}

// start sends a request, and returns once that is queued.
func start(ctx context.Context, p *pipeline, r request) chan result {
	before, _ := p.backlog()
	done := make(chan result, 1)
	go func() { done <- p.send(ctx, r) }()
	for owed := before; owed == before; owed, _ = p.backlog() {
		time.Sleep(time.Millisecond)
	}
	return done
}

func TestARequestIsNotSentAfterItsCallOrItsLastMoment(t *testing.T) {
	p, accept := openFalse(t)
	ctx, cancel := context.WithCancel(background)
	first := start(background, p, request{command: words{"first"}})
	abandoned := start(ctx, p, request{command: words{"abandoned"}})
	late := start(background, p, request{command: words{"late"}, sendBy: lastMoment{time.Now()}})
	last := start(background, p, request{command: words{"last"}})
	cancel()
	expect(t, <-abandoned, result{fate: notSent, err: context.Canceled})
	server := accept()
	expect(t, <-late, result{fate: notSent, err: errTooLate})
	expect(t, fmt.Sprint(server.next(), server.next()), "[first] [last]")
	io.WriteString(server, ":1\r\n:2\r\n")
	expect(t, []any{(<-first).reply, (<-last).reply}, []any{int64(1), int64(2)})
}

// A call is a command that a false gateway has read, with its connection.
type call struct {
	peer
	command []any
}

// connectFalse gives a client of a gateway that answers only greetings and questions, and hands over the rest.
func connectFalse(t *testing.T) (*Client, chan call) {
	listener, calls := must(net.Listen("tcp", "127.0.0.1:0")), make(chan call, 2*maxLent)
	t.Cleanup(func() { listener.Close() })
	serve := func(it peer) {
		for command := it.next(); command != nil; command = it.next() {
			switch command[0] {
			case "CLIENT", "PING":
				io.WriteString(it, "+OK\r\n")
			case "SESSION", "TIDEMARK":
				io.WriteString(it, "-ERR no\r\n")
			default:
				calls <- call{it, command}
			}
		}
		calls <- call{peer: it}
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go serve(peer{socket, bufio.NewReader(socket)})
		}
	}()
	return connect(t, []string{"redis://" + listener.Addr().String()}, Options{Patience: -1, Timeout: time.Minute}), calls
}

func begin(do func(context.Context) error) (context.CancelFunc, chan error) {
	ctx, cancel := context.WithCancel(background)
	done := make(chan error, 1)
	go func() { done <- do(ctx) }()
	return cancel, done
}

func TestAnAbandonedWriteEndsItsConnectionAndHarmsNoOtherCall(t *testing.T) {
	client, calls := connectFalse(t)
	for _, do := range []func(context.Context) error{
		func(ctx context.Context) error { _, err := client.Do(ctx, "INCR", "n"); return err },
		func(ctx context.Context) error {
			_, err := client.ChainOnce(ctx, "order", time.Hour, Command{"INCR", "n"})
			return err
		},
	} {
		cancel, abandoned := begin(do)
		_, patient := begin(do)
		first, second := <-calls, <-calls
		cancel()
		errorOf[*InDoubtError](t, <-abandoned)
		// Only an order shares its connection, since it can be sent again.
		isShared := first.Conn == second.Conn
		expect(t, isShared && first.command[0] != "CHAIN", false)
		ended, live := <-calls, first
		if isShared {
			if live = <-calls; live.command == nil {
				ended, live = live, ended
			}
		} else if ended.Conn == first.Conn {
			live = second
		}
		expect(t, ended.command == nil, true)
		io.WriteString(live, "*1\r\n:1\r\n")
		expect(t, <-patient, nil)
	}
}

func TestWritesWaitForAConnectionAndIdleOnesCloseWhenOneBreaks(t *testing.T) {
	client, calls := connectFalse(t)
	do := func(ctx context.Context) error { _, err := client.Do(ctx, "INCR", "n"); return err }
	var held []call
	for range maxLent {
		begin(do)
		held = append(held, <-calls)
	}
	ctx, cancel := context.WithTimeout(background, stalledAfter)
	defer cancel()
	expect(t, errors.Is(do(ctx), ErrUnavailable), true)
	_, next := begin(do)
	io.WriteString(held[0], ":1\r\n")
	expect(t, (<-calls).Conn == held[0].Conn, true)
	io.WriteString(held[0], ":2\r\n")
	expect(t, <-next, nil)
	held[1].Close()
	for ended := range calls {
		if ended.Conn == held[0].Conn {
			return
		}
	}
}

func TestASessionDoesNotRetryAnOrderLate(t *testing.T) {
	cuts := &cutter{marker: "ONCE"}
	client := connect(t, startCluster(t).URLs(cluster.Durable), Options{Dial: cuts.dial, Patience: -1})
	session := must(connect(t, []string{"redis://" + client.gateways[0].address}, Options{}).Session(background))
	session.client = client
	cuts.left.Store(2)
	_, err := session.ChainOnce(background, "order", time.Hour, Command{"INCR", "n"})
	expect(t, errorOf[*InDoubtError](t, err).Final, false)
	session.sendBy.at = session.sendBy.at.Add(-time.Hour / 2)
	_, err = session.Resolve(background)
	expect(t, errorOf[*InDoubtError](t, err).Final && errors.Is(err, errTooLate), true)
}

func TestCallsForAShardThatIsDownAreKnown(t *testing.T) {
	s, slot := new(server), int64(slotOf("dead"))
	s.outlook.Store(&outlook{at: time.Now(), down: []int64{slot - 1, slot + 1}})
	for key, isDown := range map[string]bool{"dead": true, "sound": false} {
		order := must(onceOf("order", time.Hour, []Command{{"INCR", "n"}, {"INCR", key}}))
		for _, command := range []words{{"GET", key}, {"MSET", "n", "dead", key, "1"}, order} {
			expect(t, s.isForDownShard(command), isDown)
		}
	}
}
