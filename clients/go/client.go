// Package tidemark is a client for Tidemark. It follows the session rules of clients/README.md.
//
// A service that keeps no state trades with [Client.ChainOnce], and reads with [Client.DoIdempotent].
// A game server that holds its players gives each a [Session].
//
// A reply is a string, an int64, nil, or a []any of those. [Int] and its relatives convert one.
package tidemark

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	durablePort   = "6384"
	databaseCount = 16
)

// Options are a client's settings. The zero value has the defaults.
type Options struct {
	// Patience is how long a call tries one gateway after another, unless its context ends first.
	// The default is 30 s. If it is negative, a call makes one attempt.
	Patience time.Duration
	// Timeout is how long one attempt waits for its reply. The default is 10 s. Keep it above the
	// cluster's op_timeout_ms.
	Timeout time.Duration
	// TLS is used for every connection if it is set. Otherwise a rediss:// URL trusts the system's authorities.
	TLS *tls.Config
	// GatewaysOnly keeps sessions from going straight to the workers. Fewer connections then carry
	// more each, which saves this process time. It is off because it costs a hop and the gateways'
	// cores. Set it in a process that is short of processor time (journal/950-go-library.md).
	GatewaysOnly bool
	// Dial makes connections. The default is a [net.Dialer]'s.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// A Client is a cluster's gateways. Any number of goroutines and sessions share its few connections.
type Client struct {
	options  Options
	gateways []*server
	// The gateway to try first.
	preferred atomic.Int32
	// Nil if all goes by the gateways.
	routes *routes
	life   context.Context
	close  context.CancelCauseFunc
}

// NewClient takes gateways' URLs, as in redis://host or rediss://user:password@host:6384/3.
// The default port is the durable one. It connects when it first needs to.
func NewClient(urls []string, options Options) (*Client, error) {
	if len(urls) == 0 {
		return nil, errors.New("tidemark: give at least one gateway's URL")
	}
	if options.Timeout < 0 {
		return nil, errors.New("tidemark: the timeout is negative")
	}
	options.Patience = max(0, cmp.Or(options.Patience, 30*time.Second))
	options.Timeout = cmp.Or(options.Timeout, 10*time.Second)
	if options.Dial == nil {
		options.Dial = new(net.Dialer).DialContext
	}
	c := &Client{options: options}
	databases := map[int]bool{}
	for at, text := range urls {
		gateway, database, err := parseURL(text, options.TLS)
		if err != nil {
			// The URL itself may hold a password.
			return nil, fmt.Errorf("tidemark: URL %d: %w", at+1, err)
		}
		if database < databaseCount {
			databases[database] = true
		}
		c.gateways = append(c.gateways, &server{endpoint: gateway, client: c})
	}
	// A session stays in the database of the gateway that happened to start it.
	if len(databases) > 1 {
		return nil, errors.New("tidemark: give every gateway's URL the same database")
	}
	// A numbered database is on one shard, whatever its keys, and cluster ports have only 0.
	if !options.GatewaysOnly && databases[0] {
		c.routes = &routes{gateways: c.gateways, workers: map[string]*worker{}}
	}
	c.life, c.close = context.WithCancelCause(context.Background())
	return c, nil
}

func parseURL(text string, config *tls.Config) (endpoint, int, error) {
	parsed, err := url.Parse(text)
	if err != nil || (parsed.Scheme != "redis" && parsed.Scheme != "rediss") || parsed.Hostname() == "" {
		return endpoint{}, 0, errors.New("expected redis[s]://[[user]:password@]host[:port][/database]")
	}
	if parsed.RawQuery != "" || parsed.Fragment != "" {
		return endpoint{}, 0, errors.New("nothing may follow the database; give settings as Options")
	}
	database, err := strconv.Atoi(cmp.Or(strings.TrimPrefix(parsed.Path, "/"), "0"))
	if err != nil || database < 0 {
		return endpoint{}, 0, errors.New("the path must be a database's number")
	}
	if config == nil && parsed.Scheme == "rediss" {
		config = &tls.Config{}
	}
	password, _ := parsed.User.Password()
	return endpoint{
		address:  net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), durablePort)),
		user:     parsed.User.Username(),
		password: password,
		database: strconv.Itoa(database),
		tls:      config,
	}, database, nil
}

// Close ends the client's connections and sessions. Commands that are under way are left in doubt.
func (c *Client) Close() error {
	c.close(net.ErrClosed)
	return nil
}

func (c *Client) isClosed() bool { return c.life.Err() != nil }

// sleep gives an error if the context or the client ends first.
func (c *Client) sleep(ctx context.Context, pause time.Duration) error {
	timer := time.NewTimer(pause)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-c.life.Done():
		return net.ErrClosed
	}
}
