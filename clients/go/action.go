package tidemark

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const actionPause = 100 * time.Millisecond

var (
	errDiverged = refusef("the action did not repeat the commands that a rollback had kept; " +
		"it must send the same commands whenever it gets the same replies")
	errActionEnded = fmt.Errorf("%w: the action can send no more commands", ErrEnded)
)

// Run calls action, and returns its error once all of its commands are committed. If a rollback takes
// some, Run acknowledges it and calls action again. The commands that were kept then give their
// earlier replies, and do not run twice. So action must send the same commands whenever it gets the
// same replies, and send them through its argument. A loop over a Go map does not, since its
// order is random. The session refuses every other call meanwhile.
//
// If ctx ends first, or a command's context does, the error is [ErrAbandoned].
func (s *Session) Run(ctx context.Context, action func(*Action) error) error {
	_, err := exclusively(s, func() (any, error) {
		if err := s.checkUsable(); err != nil {
			return nil, err
		}
		if len(s.unfinished) > 0 {
			return nil, s.waitCommitted(ctx) // It can only end in an error.
		}
		s.isActing = true
		defer func() { s.isActing = false }()
		log := &actionLog{session: s, start: s.Issued(), orders: map[string]lastMoment{}}
		for {
			outcome := log.play(action)
			if isCommitted, err := log.finish(ctx, outcome); err != nil {
				return nil, err
			} else if isCommitted {
				return nil, outcome
			}
		}
	})
	return err
}

// An Action is a session as [Session.Run] lends it. Its commands wait out outages, and resolve their
// own doubts. It is good until the function that was given it returns.
type Action struct {
	log *actionLog
	// Held while a command is under way.
	mu       sync.Mutex
	hasEnded bool
}

// Do is like [Session.Do].
func (a *Action) Do(ctx context.Context, command ...any) (any, error) {
	return runner(a.call).do(ctx, command)
}

// Transaction is like [Session.Transaction].
func (a *Action) Transaction(ctx context.Context, commands ...Command) ([]any, error) {
	return runner(a.call).whole(ctx, "TRANSACTION", commands)
}

// Chain is like [Session.Chain].
func (a *Action) Chain(ctx context.Context, steps ...Command) ([]any, error) {
	return runner(a.call).whole(ctx, "CHAIN", steps)
}

// ChainOnce is like [Session.ChainOnce].
func (a *Action) ChainOnce(ctx context.Context, key string, keep time.Duration, steps ...Command) ([]any, error) {
	return runner(a.call).once(ctx, key, keep, steps)
}

func (a *Action) call(ctx context.Context, command words) (any, error) {
	if !a.mu.TryLock() {
		a.log.hasOverlapped.Store(true)
		return nil, ErrBusy
	}
	defer a.mu.Unlock()
	if a.hasEnded {
		return nil, errActionEnded
	}
	return a.log.execute(ctx, command)
}

// An actionLog answers the commands that survived a rollback. So an action that runs again reaches
// the first lost command in the state that it was in before, and goes on from there.
//
// The session tells of a lost command that is not sent again, unless the action has changed course:
// a command that ran anew was another, or got another reply. With the same replies it would have
// gone on, so something has interrupted it.
type actionLog struct {
	session *Session
	start   int64
	entries []entry
	// How many of them this play of the action has reached.
	reached int
	// Those that a rollback took, and whose places no command has taken yet.
	lost             []entry
	hasChangedCourse bool
	// Whether one of its calls was refused beside another. A replay might admit that call, so there is none.
	hasOverlapped atomic.Bool
	// The error of a command whose context ended. The action sends nothing behind that.
	interruption error
	// By each order's key. A replay gives it no more time.
	orders map[string]lastMoment
}

type entry struct {
	command words
	reply   any
	err     error
	// 0 for a command that was refused.
	number int64
}

func (l *actionLog) play(action func(*Action) error) error {
	lent := &Action{log: l}
	defer func() {
		lent.mu.Lock() // The action may not have waited for its last command.
		lent.hasEnded = true
		lent.mu.Unlock()
	}()
	return action(lent)
}

func (l *actionLog) execute(ctx context.Context, command words) (any, error) {
	if l.interruption != nil {
		return nil, errActionEnded
	}
	if l.reached == len(l.entries) {
		before, e := l.session.Issued(), entry{command: command}
		if e.reply, e.err = l.send(ctx, command); l.interruption != nil {
			return nil, e.err
		}
		if issued := l.session.Issued(); issued > before {
			e.number = issued
		}
		if len(l.lost) > 0 && !isRollback(e.err) {
			l.hasChangedCourse = l.hasChangedCourse || !reflect.DeepEqual(l.lost[0], e)
			l.lost = l.lost[1:]
		}
		l.entries = append(l.entries, e)
	}
	e := l.entries[l.reached]
	if !slices.Equal(e.command, command) {
		return nil, errDiverged
	}
	l.reached++
	return copyOfReply(e.reply), e.err
}

func (l *actionLog) send(ctx context.Context, command words) (any, error) {
	s := l.session
	sendBy := l.lastMomentOf(command)
	reply, err := s.execute(ctx, command, sendBy)
	for s.ended == nil && !errors.Is(err, errTooLate) && (s.inDoubt != nil || errors.Is(err, ErrUnavailable)) {
		if l.interruption = s.client.sleep(ctx, actionPause); l.interruption != nil {
			break
		}
		if s.inDoubt != nil {
			reply, err = s.resolve(ctx)
		} else {
			reply, err = s.execute(ctx, command, sendBy)
		}
	}
	return reply, err
}

func (l *actionLog) lastMomentOf(command words) lastMoment {
	if !command.isChainOnce() {
		return lastMoment{}
	}
	if _, ok := l.orders[command[2]]; !ok {
		l.orders[command[2]] = lastMomentOf(command)
	}
	return l.orders[command[2]]
}

// finish ends one play of the action. It gives false if a rollback has been acknowledged, and the
// action must run again.
func (l *actionLog) finish(ctx context.Context, outcome error) (bool, error) {
	s := l.session
	for _, interruption := range [...]error{l.interruption, ctx.Err()} {
		if interruption != nil {
			return false, fmt.Errorf("%w: %w", ErrAbandoned, interruption)
		}
	}
	if l.reached < len(l.entries) {
		return false, errDiverged
	}
	isInterrupted := errors.Is(outcome, context.Canceled) || errors.Is(outcome, context.DeadlineExceeded)
	if l.hasChangedCourse && !isInterrupted && s.rolledBackTo == 0 {
		s.unfinished, l.lost, l.hasChangedCourse = nil, nil, false
	}
	err := s.waitCommitted(ctx)
	if err == nil {
		return true, nil
	}
	if rollback, ok := err.(*RollbackError); ok && l.rewind(rollback.Kept) {
		err = s.acknowledge(ctx)
		for errors.Is(err, ErrUnavailable) && s.client.sleep(ctx, actionPause) == nil {
			err = s.acknowledge(ctx)
		}
	}
	if err == nil || isRollback(err) {
		return false, err
	}
	if ctx.Err() != nil {
		return false, fmt.Errorf("%w: %w", ErrAbandoned, ctx.Err())
	}
	// Any other error says that the wait had no effect, which is not so of the action.
	last := s.inDoubt
	for at := len(l.entries) - 1; at >= 0 && last == nil; at-- {
		if l.entries[at].number != 0 {
			last = l.entries[at].command
		}
	}
	if last != nil {
		err = &InDoubtError{last.clone(), true, errors.New(err.Error())}
	}
	return false, err
}

// rewind drops what a rollback took, unless the action cannot be played again.
func (l *actionLog) rewind(kept int64) bool {
	survivors, end := int64(0), 0
	for at, e := range l.entries {
		if e.number != 0 && e.number <= kept {
			survivors, end = survivors+1, at+1
		}
	}
	hasTakenEarlierWork := l.start+survivors != kept
	if hasTakenEarlierWork || (survivors > 0 && l.hasOverlapped.Load()) {
		return false
	}
	taken := slices.DeleteFunc(slices.Clone(l.entries[end:]), func(e entry) bool { return isRollback(e.err) })
	l.entries, l.lost, l.reached = l.entries[:end], append(taken, l.lost...), 0
	return true
}

// copyOfReply is needed since the action may change what it is given.
func copyOfReply(reply any) any {
	items, ok := reply.([]any)
	if !ok {
		return reply
	}
	copied := make([]any, len(items))
	for at, item := range items {
		copied[at] = copyOfReply(item)
	}
	return copied
}
