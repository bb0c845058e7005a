package tidemark

// What the shared scenarios do not reach: calls with no session, contexts, TLS, and closing.

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidemark/internal/cluster"
)

var background = context.Background()

func startCluster(t *testing.T, options ...string) *cluster.Cluster {
	return cluster.Start(t, 2, append(options, "--shards", "2", "--workers", "2")...)
}

func connect(t testing.TB, urls []string, options Options) *Client {
	client := must(NewClient(urls, options))
	t.Cleanup(func() { client.Close() })
	return client
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expect(t *testing.T, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %#v, want %#v", got, want)
	}
}

func errorOf[E error](t *testing.T, err error) (found E) {
	t.Helper()
	if !errors.As(err, &found) {
		t.Fatalf("got %v, want a %T", err, found)
	}
	return found
}

func inParallel(count int, work func(number int)) {
	var running sync.WaitGroup
	for number := range count {
		running.Add(1)
		go func() { defer running.Done(); work(number) }()
	}
	running.Wait()
}

// A cutter breaks so many connections in place of their replies to requests that hold its marker.
type cutter struct {
	marker string
	left   atomic.Int64
}

type cutConn struct {
	net.Conn
	cutter  *cutter
	isArmed atomic.Bool
}

func (c *cutter) dial(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	return &cutConn{Conn: socket, cutter: c}, err
}

func (c *cutConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(c.cutter.marker)) && c.cutter.left.Add(-1) >= 0 {
		c.isArmed.Store(true)
	}
	return c.Conn.Write(data)
}

func (c *cutConn) Read(into []byte) (int, error) {
	count, err := c.Conn.Read(into)
	if c.isArmed.Load() {
		return 0, errors.New("cut")
	}
	return count, err
}

func TestOnlyAnIdempotentCommandIsSentAgain(t *testing.T) {
	cuts := &cutter{marker: "counter"}
	client := connect(t, startCluster(t).URLs(cluster.Durable), Options{Dial: cuts.dial})
	cuts.left.Store(1)
	_, err := client.Do(background, "INCR", "counter")
	expect(t, errorOf[*InDoubtError](t, err).Final, true)
	cuts.left.Store(3)
	expect(t, must(client.DoIdempotent(background, "GET", "counter")), "1")
	_, err = client.Do(background, "LPOP", "counter")
	expect(t, HasCode(err, "WRONGTYPE"), true)
	for _, do := range []func(context.Context, ...any) (any, error){client.Do, client.DoIdempotent} {
		for _, script := range []string{"return {err = ' odd'}", "return {err = ''}"} {
			_, err = do(background, "EVAL", script, 1, "n")
			errorOf[*CommandError](t, err)
		}
	}
}

func pay(from string, amount int) []Command {
	return []Command{{"DEBIT", from, amount}, {"INCRBY", "bob", amount}}
}

func TestAChainRunsOnceOnEveryPortHoweverOftenItIsCut(t *testing.T) {
	c, cuts := startCluster(t), &cutter{marker: "ONCE"}
	durable := connect(t, c.URLs(cluster.Durable), Options{})
	must(durable.Do(background, "MSET", "ann", 100, "word", "x"))
	for count, port := range []int{cluster.Session, cluster.Fast, cluster.Durable} {
		client, order := connect(t, c.URLs(port), Options{Dial: cuts.dial}), fmt.Sprint("order:", port)
		session, paid := must(client.Session(background)), int64(30*(count+1))
		for _, once := range []func(context.Context, string, time.Duration, ...Command) ([]any, error){client.ChainOnce, session.ChainOnce} {
			cuts.left.Store(2)
			expect(t, must(once(background, order, time.Hour, pay("ann", 30)...)), []any{100 - paid, paid})
			for _, it := range []struct {
				key, code string
				steps     []Command
			}{
				{order, "CONFLICT", pay("ann", 1)},
				{"word", "CONFLICT", pay("ann", 1)},
				{"dear", "INSUFFICIENT", pay("ann", 101)},
				{"wrong", "WRONGTYPE", []Command{{"DEBIT", "ann", 1}, {"LPUSH", "word", 1}}},
			} {
				cuts.left.Store(1)
				_, err := once(background, it.key, time.Hour, it.steps...)
				expect(t, errorOf[*CommandError](t, err).Code, it.code)
			}
			for _, steps := range [][]Command{nil, {{"GET", "ann"}}, {{"NOSUCH"}}, {{"DEL", "bad"}}, {{"LPOP", "ann"}}, {{"INCRBY", "ann", 0.5}}} {
				for cut := range 2 {
					cuts.left.Store(int64(cut))
					if _, err := once(background, "bad", time.Hour, steps...); !errors.As(err, new(*RefusedError)) {
						t.Errorf("%v gives %T: %v", steps, err, err)
					}
				}
			}
		}
	}
	expect(t, must(durable.Do(background, "MGET", "ann", "bob", "bad")), []any{"10", "90", nil})
}

func TestAChainIsNotSentAgainWhenItsKeyMayHaveExpired(t *testing.T) {
	urls, cuts := startCluster(t).URLs(cluster.Durable), &cutter{marker: "ONCE"}
	client := connect(t, urls, Options{Dial: cuts.dial})
	cuts.left.Store(1 << 30)
	_, err := client.ChainOnce(background, "order", 8*time.Second, Command{"INCR", "n"})
	errorOf[*InDoubtError](t, err)
	expect(t, must(client.Do(background, "GET", "n")), "1")
}

func TestNoCallChangesASharedConnection(t *testing.T) {
	c := startCluster(t)
	client := connect(t, c.URLs(cluster.Fast), Options{})
	for _, command := range []Command{{"multi"}, {"SELECT", 1}, {"SUBSCRIBE", "chat"}, {"WATCH", "gold"}, {"HELLO", 3}} {
		_, err := client.Do(background, command...)
		errorOf[*RefusedError](t, err)
	}
	_, err := connect(t, c.URLs(cluster.Session), Options{}).Do(background, "INCR", "n")
	expect(t, strings.Contains(errorOf[*RefusedError](t, err).Message, "durable port"), true)
	expect(t, must(client.Do(background, "INCR", "n")), int64(1))
}

func TestGoroutinesGetTheirOwnRepliesWhileOthersGiveUp(t *testing.T) {
	client := connect(t, startCluster(t).URLs(cluster.Fast), Options{})
	inParallel(200, func(number int) {
		for round := range 50 {
			ctx, cancel := context.WithTimeout(background, time.Duration(number%2*1e12+round*20_000))
			text := fmt.Sprint(number, ":", round)
			if reply, err := client.Do(ctx, "ECHO", text); reply != text && !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("%s got %v, %v", text, reply, err)
			}
			cancel()
		}
	})
}

func TestACancelledCallSaysWhetherItMayHaveRun(t *testing.T) {
	client := connect(t, startCluster(t).URLs(cluster.Durable), Options{})
	session := must(client.Session(background))
	ctx, cancel := context.WithCancel(background)
	ended := make(chan error)
	go func() {
		for {
			if _, err := session.Do(ctx, "BLPOP", "jobs", 0); err != ErrBusy {
				ended <- err
				return
			}
		}
	}()
	cluster.Until(t, "the pop to wait", func() bool {
		return strings.Contains(must(String(client.Do(background, "INFO", "clients"))), "blocked_clients:1")
	})
	_, err := session.Do(background, "GET", "gold")
	expect(t, err, ErrBusy)
	cancel()
	err = <-ended
	expect(t, errors.Is(errorOf[*InDoubtError](t, err), context.Canceled), true)
	must(client.Do(background, "RPUSH", "jobs", "mail", "more"))
	expect(t, must(session.Resolve(background)), []any{"jobs", "mail"})

	_, err = session.Do(ctx, "LPOP", "jobs")
	expect(t, errors.Is(err, ErrUnavailable) && errors.Is(err, context.Canceled), true)
	expect(t, must(session.Do(background, "LLEN", "jobs")), int64(1))
}

// A muter drops all that is sent to one address, as a machine that has lost power does.
type muter struct{ address atomic.Value }

type mutedConn struct {
	net.Conn
	muter *muter
}

func (m *muter) dial(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	return mutedConn{socket, m}, err
}

func (c mutedConn) Write(data []byte) (int, error) {
	if c.RemoteAddr().String() == c.muter.address.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestASilentServerIsLeftAlthoughItsOnlyCallerGivesUpFirst(t *testing.T) {
	mute := new(muter)
	client := connect(t, startCluster(t).URLs(cluster.Durable), Options{Dial: mute.dial})
	giveUp := func(do func(context.Context, ...any) (any, error)) {
		ctx, cancel := context.WithTimeout(background, suspectAfter)
		defer cancel()
		_, err := do(ctx, "INCR", "n")
		errorOf[*InDoubtError](t, err)
	}
	session := must(client.Session(background))
	cluster.Until(t, "a route", func() bool { must(session.Do(background, "GET", "n")); return session.worker != nil })
	worker := session.worker
	mute.address.Store(worker.server.address)
	giveUp(session.Do)
	cluster.Until(t, "the worker to be left", func() bool { return !worker.isReachable.Load() })

	ctx, cancel := context.WithCancel(background)
	defer cancel()
	must(client.Do(ctx, "SET", "warm", 1)) // Without a connection, the write would be taken back unsent.
	first := client.preferred.Load()
	mute.address.Store(client.gateways[first].address)
	giveUp(client.Do)
	cluster.Until(t, "the gateway to be left", func() bool { return client.preferred.Load() != first })
	expect(t, must(session.Resolve(background)), int64(1))
}

func TestAnActionThatPanicsLeavesItsSessionUsable(t *testing.T) {
	session := must(connect(t, startCluster(t).URLs(cluster.Durable), Options{}).Session(background))
	var kept *Action
	func() {
		defer func() { expect(t, recover(), "oops") }()
		session.Run(background, func(action *Action) error {
			kept = action
			must(action.Do(background, "INCR", "n"))
			panic("oops")
		})
	}()
	_, err := kept.Do(background, "INCR", "n")
	expect(t, errors.Is(err, ErrEnded), true)
	expect(t, must(session.Do(background, "INCR", "n")), int64(2))
}

func TestAnIdleTokenIsRenewedBeforeItsNextCommand(t *testing.T) {
	cuts := &cutter{marker: "ACK"}
	session := must(connect(t, startCluster(t).URLs(cluster.Durable), Options{Dial: cuts.dial}).Session(background))
	for count := range int64(2) {
		// The first renewal is cut, and the command does without it.
		cuts.left.Store(1 - count)
		session.usedAt = time.Now().Add(-renewAfter)
		expect(t, must(session.Do(background, "INCR", "n")), count+1)
		expect(t, cuts.left.Load(), -count)
	}
}

func TestClosingEndsEveryCallAndGoroutine(t *testing.T) {
	urls := startCluster(t).URLs(cluster.Durable)
	before := runtime.NumGoroutine()
	client := connect(t, urls, Options{})
	session := must(client.Session(background))
	cluster.Until(t, "a route", func() bool { must(session.Do(background, "INCR", "n")); return session.worker != nil })
	time.AfterFunc(100*time.Millisecond, func() { client.Close() })
	if _, err := client.Do(background, "BLPOP", "jobs", 0); err == nil {
		t.Error("the pop was answered")
	}
	_, err := session.Do(background, "INCR", "n")
	expect(t, errors.Is(err, ErrEnded), true)
	cluster.Until(t, "the goroutines to end", func() bool { return runtime.NumGoroutine() <= before })
}

func TestTLSUsersAndDatabases(t *testing.T) {
	dir := t.TempDir()
	script := `new="openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
		$new -subj /CN=ca -keyout ca.key -out ca.pem
		$new -subj /CN=tidemark -keyout key.pem -out cert.pem -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:false \
			-addext subjectAltName=DNS:tidemark,IP:127.0.0.10,IP:127.0.0.11
		printf 'the/p@ssword-of-this-cluster' >password
		echo 'user game on >a-long-secret ~player:* -@all +incr' >users.acl`
	if output, err := exec.Command("sh", "-ec", "umask 077; cd $0; "+script, dir).CombinedOutput(); err != nil {
		t.Fatal(err, string(output))
	}
	c := startCluster(t, "--tls-ca", dir+"/ca.pem", "--tls-cert", dir+"/cert.pem", "--tls-key", dir+"/key.pem",
		"--password-file", dir+"/password", "--acl-file", dir+"/users.acl")
	trusted := &tls.Config{RootCAs: x509.NewCertPool()}
	trusted.RootCAs.AppendCertsFromPEM(must(os.ReadFile(dir + "/ca.pem")))
	as := func(login, database string, config *tls.Config) *Client {
		url := strings.Replace(c.URLs(cluster.Durable)[0], "redis://", "rediss://"+login, 1) + database
		return connect(t, []string{url}, Options{TLS: config, Patience: -1})
	}
	const owner = ":the%2Fp%40ssword-of-this-cluster@"

	session := must(as(owner, "", trusted).Session(background))
	cluster.Until(t, "a route", func() bool { must(session.Do(background, "SET", "n", 0)); return session.worker != nil })
	expect(t, must(must(as(owner, "/3", trusted).Session(background)).Do(background, "MSET", "n", 3, "other", 3)), "OK")
	expect(t, must(as(owner, "/3", trusted).Do(background, "GET", "n")), "3")
	expect(t, must(as(owner, "", trusted).Do(background, "GET", "n")), "0")

	game := as("game:a-long-secret@", "", trusted)
	expect(t, must(game.Do(background, "INCR", "player:ann")), int64(1))
	_, err := game.Do(background, "INCR", "n")
	expect(t, HasCode(err, "NOPERM"), true)
	for _, client := range []*Client{as(":wrong@", "", trusted), as("", "", trusted)} {
		_, err := client.Do(background, "INCR", "n")
		errorOf[*RefusedError](t, err)
	}
	_, err = as(owner, "", nil).Do(background, "INCR", "n")
	errorOf[*tls.CertificateVerificationError](t, err)
}

// BenchmarkCommands has 1,024 goroutines each count on a key of its own. Try it with -cpu 2.
func BenchmarkCommands(b *testing.B) {
	type do func(context.Context, ...any) (any, error)
	run := func(name string, open func() do) {
		var keys atomic.Int64
		b.Run(name, func(b *testing.B) {
			b.SetParallelism(1024 / runtime.GOMAXPROCS(0))
			b.RunParallel(func(turns *testing.PB) {
				do, key := open(), fmt.Sprint(name, keys.Add(1))
				for count := int64(1); turns.Next(); count++ {
					if reply, err := do(background, "INCR", key); reply != count {
						b.Errorf("got %v, %v, want %d", reply, err, count)
						return
					}
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commands/s")
		})
	}
	c := cluster.Start(b, 3, "--copies", "2", "--workers", "6", "--shards", "24", "--gateway-threads", "2")
	c.Healthy()
	for name, options := range map[string]Options{"sessions": {}, "sessions-by-gateway": {GatewaysOnly: true}} {
		client := connect(b, c.URLs(cluster.Durable), options)
		run(name, func() do { return must(client.Session(background)).Do })
	}
	for name, urls := range map[string][]string{"fast-port": c.URLs(cluster.Fast), "valkey": {cluster.Valkey(b)}} {
		client := connect(b, urls, Options{})
		run(name, func() do { return client.Do })
		ctx, cancel := context.WithCancel(background)
		defer cancel()
		run(name+"-cancellable", func() do {
			return func(_ context.Context, command ...any) (any, error) { return client.Do(ctx, command...) }
		})
	}
}
