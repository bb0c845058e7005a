package tidemark

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"time"
)

// ChainOnce runs writes on any shards, whole or not at all, and once, whoever calls it with this key
// and however often. It returns the steps' replies, committed. The cluster keeps that outcome at
// key for so long, and gives it to each repeat.
//
// Any DEBITs and HDEBITs must come first. If a step fails, its [*CommandError] is the outcome. The
// code CONFLICT says that the key holds something else, such as the outcome of other steps.
// A chain that is wrong whatever the data has no outcome, and gives a [*RefusedError].
//
// It sends the chain again until it has an outcome, for at most half of keep. After any other error
// make the same call again, well within keep, since this call or an earlier one may have run.
func (c *Client) ChainOnce(ctx context.Context, key string, keep time.Duration, steps ...Command) ([]any, error) {
	command, err := onceOf(key, keep, steps)
	if err != nil {
		return nil, err
	}
	return Values(c.sendTokenless(ctx, command, mayWait, min(c.options.Patience, keep/2), true))
}

// Do runs a command of no session, at most once, with the promises of the URLs' port. On the durable
// port its reply is final. It is refused on the session port.
//
// After a broken connection or INDOUBT the error is a final [*InDoubtError], so prefer
// [Client.ChainOnce] or a [Session] for a write that must happen. Any other error of the server's is
// a [*CommandError], since without a token nothing tells a refusal from a script's own error.
//
// A write whose context can end has a connection to itself, so that it can be stopped. Up to 256 of
// them are under way at a gateway, and others wait. All other commands are pipelined, which is faster.
func (c *Client) Do(ctx context.Context, command ...any) (any, error) {
	return c.do(ctx, command, false)
}

// DoIdempotent is like [Client.Do], but sends the command again until it is answered. It is for
// reads, and for writes that may run twice or late.
func (c *Client) DoIdempotent(ctx context.Context, command ...any) (any, error) {
	return c.do(ctx, command, true)
}

func (c *Client) do(ctx context.Context, given Command, mayRepeat bool) (any, error) {
	command, err := wordsOf(given)
	if err != nil {
		return nil, err
	}
	switch name := strings.ToUpper(command[0]); name {
	case "AUTH", "CLIENT", "DISCARD", "EXEC", "HELLO", "MONITOR", "MULTI", "PSUBSCRIBE", "PUNSUBSCRIBE", "QUIT", "RESET",
		"SELECT", "SESSION", "SSUBSCRIBE", "SUBSCRIBE", "SUNSUBSCRIBE", "TIDEMARK", "UNSUBSCRIBE", "UNWATCH", "WATCH":
		return nil, refusef("%s would change a connection that other calls share; use a stock client", name)
	}
	return c.sendTokenless(ctx, command, plain, c.options.Patience, mayRepeat)
}

// Commands that change nothing, so that it does no harm if they run late. Any other is taken for a write.
var reads = strings.Fields(`BITCOUNT BITFIELD_RO BITPOS DBSIZE DUMP ECHO EVALSHA_RO EVAL_RO EXISTS EXPIRETIME FCALL_RO
	GEODIST GEOHASH GEOPOS GEOSEARCH GET GETBIT GETRANGE HEXISTS HGET HGETALL HKEYS HLEN HMGET HPTTL HRANDFIELD HSCAN
	HSTRLEN HTTL HVALS INFO KEYS LINDEX LLEN LPOS LRANGE MGET PEXPIRETIME PFCOUNT PING PTTL RANDOMKEY SCAN SCARD SDIFF
	SINTER SINTERCARD SISMEMBER SMEMBERS SMISMEMBER SRANDMEMBER SSCAN STRLEN SUNION TIME TTL TYPE XINFO XLEN XPENDING
	XRANGE XREAD XREVRANGE ZCARD ZCOUNT ZDIFF ZINTER ZINTERCARD ZLEXCOUNT ZMSCORE ZRANDMEMBER ZRANGE ZRANGEBYLEX
	ZRANGEBYSCORE ZRANK ZREVRANGE ZREVRANGEBYLEX ZREVRANGEBYSCORE ZREVRANK ZSCAN ZSCORE ZUNION`)

func (w words) isRead() bool { return slices.Contains(reads, strings.ToUpper(w[0])) }

// A chain's outcome ends by naming the step that failed. A refusal of a step goes on after that.
var namesAStep = regexp.MustCompile(`, in command \d+ \('\w+'\)$`)

// isOutcome tells an error that is the command's reply from one that is about this attempt.
func isOutcome(command words, got result, mayRepeat bool) bool {
	switch code := got.code(); {
	case got.fate != refused, code == "INDOUBT":
		return false
	case !mayRepeat:
		return true
	case command.isChainOnce():
		return code == "CONFLICT" || (code != "OOM" && code != "NOPERM" && namesAStep.MatchString(got.err.Error()))
	}
	return !got.isOutage()
}

func (r result) isOutage() bool { return r.code() == "TRYAGAIN" || r.code() == "CLUSTERDOWN" }

func (c *Client) sendTokenless(ctx context.Context, command words, l lane, patience time.Duration, mayRepeat bool) (any, error) {
	if c.isClosed() {
		return nil, errClosed
	}
	if err := command.checkSize(nil); err != nil {
		return nil, err
	}
	mayHaveRun := false
	r := request{command: command, blocks: blockingTime(command), sendBy: lastMomentOf(command)}
	r.mustNotLinger = ctx.Done() != nil && (command.isChainOnce() || (!mayRepeat && !command.isRead()))
	// The plain lane has calls that cannot be sent again, so nobody may hang up on it.
	r.isAlone = r.mustNotLinger && l&plain != 0
	tries := c.attempts(ctx, patience)
	for tries.next() {
		got := tries.send(l|tokenless, r)
		if got.err == errHungUp && mayRepeat {
			// Another caller gave up. That is nothing against the gateway, and must not happen to this call twice.
			mayHaveRun, r.isAlone = true, true
			got = tries.send(l|tokenless, r)
		}
		switch {
		case got.fate == answered:
			return outcomeOf(command, got.reply)
		case isOutcome(command, got, mayRepeat):
			if got.isOutage() {
				tries.passOver()
			}
			return nil, &CommandError{got.code(), got.err.Error()}
		case got.leavesDoubt() && !mayRepeat:
			tries.passOver()
			return nil, &InDoubtError{command.clone(), true, got.err}
		case got.leavesDoubt():
			mayHaveRun = true
		// An earlier call may have run, so this is no refusal of the order.
		case got.code() == "OOM" && command.isChainOnce() && !mayHaveRun:
			return nil, unavailable(got.err)
		case got.fate == refused && !got.isOutage() && !mayHaveRun:
			return nil, &RefusedError{got.err.Error()}
		case got.neverRunsThere(), !mayHaveRun && (got.isWrongPassword() || got.err == errSessionPort):
			tries.noteRefusal()
		}
	}
	switch {
	case tries.areUnanimous():
		return nil, &RefusedError{tries.cause.Error()}
	case mayHaveRun:
		return nil, &InDoubtError{command.clone(), false, tries.cause}
	}
	return nil, unavailable(tries.cause)
}
