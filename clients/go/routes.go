package tidemark

import (
	"context"
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	slotCount         = 16384
	firstRoutePause   = time.Second
	longestRoutePause = time.Minute
	// Longer than any wait, and short enough to add a timeout to.
	forever = 100 * 365 * 24 * time.Hour
)

// keyOf gives the key by which a command is routed, if it is.
func keyOf(command words) (string, bool) {
	at := 1
	switch strings.ToUpper(command[0]) {
	case "BITOP", "LMPOP", "MEMORY", "MSETEX", "OBJECT", "SINTERCARD", "XGROUP", "XINFO",
		"ZDIFF", "ZINTER", "ZINTERCARD", "ZMPOP", "ZUNION":
		at = 2
	case "EVAL", "EVAL_RO", "EVALSHA", "EVALSHA_RO", "FCALL", "FCALL_RO", "TRANSACTION":
		at = 3
	case "BLMOVE", "BLPOP", "BRPOP", "BRPOPLPUSH", "BZPOPMAX", "BZPOPMIN", "BLMPOP", "BZMPOP",
		"CHAIN", "XREAD", "XREADGROUP":
		// These wait, so a shortcut gains little, and they would hold up the commands behind them.
		return "", false
	}
	if at >= len(command) {
		return "", false
	}
	return command[at], true
}

// blockingTime gives how long the command may wait for its keys. A bad timeout is the gateway's to refuse.
func blockingTime(command words) (limit time.Duration) {
	timeoutAt := func(at int, unit time.Duration) time.Duration {
		if at >= len(command) {
			return 0
		}
		count, err := strconv.ParseFloat(command[at], 64)
		switch {
		case err != nil || count < 0 || math.IsNaN(count):
			return 0
		case count == 0 || count*float64(unit) > float64(forever):
			return forever
		}
		return time.Duration(count * float64(unit))
	}
	switch strings.ToUpper(command[0]) {
	case "BLMOVE", "BLPOP", "BRPOP", "BRPOPLPUSH", "BZPOPMAX", "BZPOPMIN":
		return timeoutAt(len(command)-1, time.Second)
	case "BLMPOP", "BZMPOP":
		return timeoutAt(1, time.Second)
	case "XREAD", "XREADGROUP":
		for at := 1; at < len(command) && !command[at:].is("STREAMS"); at++ {
			if command[at:].is("GROUP") {
				at += 2
			} else if command[at:].is("BLOCK") {
				limit = timeoutAt(at+1, time.Millisecond)
			}
		}
	}
	return limit
}

// CRC-16/XMODEM of each byte.
var crcTable = func() (table [256]uint16) {
	for value := range table {
		crc := uint16(value) << 8
		for range 8 {
			crc = crc<<1 ^ 0x1021*(crc>>15)
		}
		table[value] = crc
	}
	return table
}()

// slotOf is Redis Cluster's: only the text inside the first {…} counts, if there is any.
func slotOf(key string) int {
	if _, rest, ok := strings.Cut(key, "{"); ok {
		if tag, _, ok := strings.Cut(rest, "}"); ok && tag != "" {
			key = tag
		}
	}
	var crc uint16
	for at := range len(key) {
		crc = crc<<8 ^ crcTable[byte(crc>>8)^key[at]]
	}
	return int(crc) % slotCount
}

// A backoff says when something may next be tried. Each try doubles the pause.
type backoff struct {
	mu    sync.Mutex
	due   time.Time
	tries atomic.Int32
}

// claim reports whether it is time, and if so puts off the next try.
func (b *backoff) claim() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if now.Before(b.due) {
		return false
	}
	b.due = now.Add(min(firstRoutePause<<min(b.tries.Add(1)-1, 8), longestRoutePause))
	return true
}

func (b *backoff) reset() {
	if b.tries.Load() != 0 {
		b.tries.Store(0)
	}
}

// A worker is a worker's cluster port.
type worker struct {
	server      server
	isReachable atomic.Bool
	probes      backoff
}

// send sends a request once, and gives the worker up as soon as it is silent.
func (w *worker) send(ctx context.Context, l lane, r request) result {
	got := w.server.send(ctx, l|hasFallback, r)
	switch code := got.code(); {
	case got.fate == answered:
		w.probes.reset()
	case ctx.Err() != nil:
		w.server.ifUseless(w.leave)
	// One that is cut off from its cluster gives the last two for ever, and never MOVED.
	case got.isSilence(), code == "BADTOKEN", code == "NOAUTH", code == "INDOUBT", code == "TRYAGAIN":
		w.leave()
	}
	return got
}

func (w *worker) leave() {
	w.isReachable.Store(false)
	w.probes.claim()
}

// routes knows which worker has each slot. A route is only ever a shortcut: a worker that lacks the
// slot runs nothing, and a command with no route goes to a gateway. No call waits for a worker
// that cannot be reached, since a connection is first tried in the background.
type routes struct {
	gateways []*server
	owners   [slotCount]atomic.Pointer[worker]
	listings backoff

	mu      sync.Mutex
	workers map[string]*worker
	listed  int
}

// workerFor gives the worker to send the command to, if there is one that answers.
func (r *routes) workerFor(command words) *worker {
	key, ok := keyOf(command)
	if r == nil || !ok {
		return nil
	}
	owner := r.owners[slotOf(key)].Load()
	if owner != nil && owner.isReachable.Load() {
		return owner
	}
	if owner != nil && owner.probes.claim() {
		go func() { owner.isReachable.Store(owner.server.askAside("PING").fate == answered) }()
	}
	if r.listings.claim() {
		go r.list()
	}
	return nil
}

// noteRefusal takes in a worker's error, which may say that one of its slots has moved.
func (r *routes) noteRefusal(from *worker, err error) {
	var slot uint
	if _, err := fmt.Sscanf(err.Error(), "MOVED %d ", &slot); err == nil && slot < slotCount {
		r.owners[slot].CompareAndSwap(from, nil)
	}
}

func (r *routes) list() {
	r.mu.Lock()
	defer r.mu.Unlock()
	gateway := r.gateways[r.listed%len(r.gateways)]
	r.listed++
	ranges, _ := gateway.askAside("TIDEMARK", "SLOTS").reply.([]any)
	for _, listed := range ranges {
		first, last, address, ok := parseRange(listed)
		if !ok {
			return
		}
		owner := r.workers[address]
		if owner == nil {
			// It takes the password and TLS of the gateway that named it.
			owner = &worker{server: server{endpoint: gateway.endpoint, client: gateway.client}}
			owner.server.address, owner.server.isWorker = address, true
			r.workers[address] = owner
		}
		for slot := first; slot <= last; slot++ {
			if r.owners[slot].Swap(owner) != owner {
				r.listings.reset()
			}
		}
	}
}

func parseRange(listed any) (first, last int64, address string, ok bool) {
	fields, _ := listed.([]any)
	if len(fields) < 3 {
		return
	}
	master, _ := fields[2].([]any)
	if len(master) < 2 {
		return
	}
	first, _ = fields[0].(int64)
	last, _ = fields[1].(int64)
	address = net.JoinHostPort(fmt.Sprint(master[0]), fmt.Sprint(master[1]))
	return first, last, address, first >= 0 && last < slotCount
}
