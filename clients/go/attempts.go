package tidemark

import (
	"context"
	"regexp"
	"time"
)

const (
	firstPause   = 10 * time.Millisecond
	longestPause = 500 * time.Millisecond
)

var (
	// Refusals that depend on nothing but the command, so that no attempt at it can have run.
	neverRuns = regexp.MustCompile(`^(CROSSSLOT |ERR a cluster-wide command|ERR the transaction is too large)`)
	// Those that depend on the gateway's version too, so that another may have run the command.
	// A server that knows no SESSION says nothing of the command, and is left out.
	neverRunsThere = regexp.MustCompile(`(?i)^ERR (unknown command |wrong number of arguments` +
		`|a session runs only|Protocol error: malformed command|\S+ is not supported` +
		`|a chain|'\S+' (is not allowed in|must come before) a chain|.*none of the chain ran$)`)
	knowsNoSessions = regexp.MustCompile(`(?i)^ERR unknown command 'SESSION'`)
)

func (r result) neverRuns() bool { return r.fate == refused && neverRuns.MatchString(r.err.Error()) }

func (r result) neverRunsThere() bool {
	return r.fate == refused && neverRunsThere.MatchString(r.err.Error()) && !knowsNoSessions.MatchString(r.err.Error())
}

// mayDoBetter reports whether another gateway, or a later attempt, may be answered.
func (r result) mayDoBetter() bool {
	code := r.code()
	return r.isSilence() || code == "TRYAGAIN" || code == "INDOUBT" || code == "NOAUTH"
}

func (r result) isWrongPassword() bool {
	code := codeOf(r.err)
	return code == "WRONGPASS" || code == "NOAUTH"
}

// attempts takes one call round the gateways, after ever longer pauses. One gateway may have a wrong
// clock or an older version, so none is believed alone, however often it is asked.
//
//	for tries := client.attempts(ctx, patience); tries.next(); { … tries.send(…) … }
type attempts struct {
	client   *Client
	ctx      context.Context
	patience time.Duration
	// No pause before an attempt ends later than this.
	deadline time.Time
	pause    time.Duration
	gateway  int
	// Why the latest attempt failed, or why there was none.
	cause error
	// By gateway: those that have refused for good, and those that did not answer their latest attempt.
	refusals     map[int]error
	silent       map[int]bool
	isNewRefusal bool
}

func (c *Client) attempts(ctx context.Context, patience time.Duration) attempts {
	return attempts{
		client:   c,
		ctx:      ctx,
		patience: patience,
		deadline: time.Now().Add(patience),
		gateway:  int(c.preferred.Load()),
	}
}

// next reports whether to make another attempt. After a gateway's first refusal, the next is always asked.
func (a *attempts) next() bool {
	if a.pause == 0 {
		a.pause = firstPause
		return true
	}
	if a.cause == errTooLate {
		return false
	}
	a.passOver()
	isLate := !time.Now().Add(a.pause).Before(a.deadline)
	if a.areUnanimous() || (isLate && !a.isNewRefusal) {
		return false
	}
	if err := a.client.sleep(a.ctx, a.pause); err != nil {
		if err != a.cause {
			a.cause = interrupted{err, a.cause}
		}
		return false
	}
	a.pause, a.isNewRefusal = min(2*a.pause, longestPause), false
	return true
}

// passOver leaves a gateway that has failed, for later calls too. If the caller merely gave up, the gateway is asked.
func (a *attempts) passOver() {
	client, failed, following := a.client, a.gateway, (a.gateway+1)%len(a.client.gateways)
	leave := func() { client.preferred.CompareAndSwap(int32(failed), int32(following)) }
	if a.ctx.Err() == nil {
		leave()
	} else {
		client.gateways[failed].ifUseless(leave)
	}
	a.gateway = following
}

func (a *attempts) send(l lane, r request) result {
	// One that seems silent may only be slow. It is waited for if no other is better, and there is time.
	sentAt := time.Now()
	delete(a.silent, a.gateway)
	lacksTime := a.patience > 0 && sentAt.Add(a.client.options.Timeout).After(a.deadline)
	if lacksTime || len(a.silent) < len(a.client.gateways)-1 {
		l |= hasFallback
	}
	got := result{fate: notSent, err: errTooLate}
	if !r.sendBy.hasPassed() {
		got = a.client.gateways[a.gateway].send(a.ctx, l, r)
	}
	a.cause = got.err
	if got.isSilence() {
		if a.silent == nil {
			a.silent = map[int]bool{}
		}
		a.silent[a.gateway] = true
	}
	if r.blocks > 0 && got.fate != notSent {
		// Time in which a command may have blocked takes no patience.
		a.deadline = a.deadline.Add(min(r.blocks, time.Since(sentAt)))
	}
	return got
}

// noteRefusal takes the latest answer for this gateway's last word.
func (a *attempts) noteRefusal() {
	if a.refusals == nil {
		a.refusals = map[int]error{}
	}
	a.isNewRefusal = a.refusals[a.gateway] == nil
	a.refusals[a.gateway] = a.cause
}

func (a *attempts) areUnanimous() bool { return len(a.refusals) == len(a.client.gateways) }

// badToken gives the refusal, if all gateways have refused and one called the token bad, or if most
// did and the others have had all of the call's time to answer.
func (a *attempts) badToken() (refusal error) {
	count := 0
	for _, err := range a.refusals {
		if codeOf(err) == "BADTOKEN" {
			refusal, count = err, count+1
		}
	}
	if a.areUnanimous() || (2*count > len(a.client.gateways) && a.ctx.Err() == nil) {
		return refusal
	}
	return nil
}

// interrupted is the end of a call's context or client, with what the call was waiting to get past.
type interrupted struct{ why, last error }

func (e interrupted) Error() string { return e.why.Error() + ", after: " + e.last.Error() }

func (e interrupted) Unwrap() error { return e.why }
