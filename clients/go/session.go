package tidemark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	// A busy shard doubts a write whose token is over 30 s old, and the retry then takes a commit.
	renewAfter = 20 * time.Second
	// A long wait is made of short ones, so that a dead gateway is noticed.
	waitSliceMs = "1000"
)

// A Session is one player's operations, in order. After a failure it keeps a prefix of them, and is
// told what it lost. It takes one call at a time, from any goroutine, and refuses a second with [ErrBusy].
//
// If a call's context ends once its command may have left, the call gives an [*InDoubtError].
type Session struct {
	client  *Client
	isInUse atomic.Bool
	ledger
	token string
	// About when the token was made, since every command brings a new one.
	usedAt time.Time
	// Set from when a command is sent until its outcome is known.
	inDoubt words
	// Of the latest command.
	sendBy lastMoment
	// Why the session is over.
	ended    error
	isActing bool
	// The worker of the latest command, which is also the first to be asked about the session.
	worker *worker
}

// Session starts a session.
func (c *Client) Session(ctx context.Context) (*Session, error) {
	s := &Session{client: c, usedAt: time.Now()}
	token, err := String(s.ask(ctx, c.options.Patience, 0, "NEW"))
	if err != nil {
		return nil, err
	}
	s.token = token
	return s, nil
}

// Resume takes over a session by its newest token. Its previous holder must not use it again.
func (c *Client) Resume(ctx context.Context, token string) (*Session, error) {
	s := &Session{client: c, usedAt: time.Now(), token: token}
	if err := s.refresh(ctx, c.options.Patience, 0); err != nil && !isRollback(err) {
		return nil, err
	}
	// The first call will hear of a rollback again. Until that has told of it, it cannot be acknowledged.
	s.rolledBackTo = 0
	return s, nil
}

// Token gives all that another process needs to resume this session. It changes with each call.
// There is none while a command is under way or in doubt.
func (s *Session) Token() (string, error) {
	return exclusively(s, func() (string, error) {
		if err := s.checkResolved(); err != nil {
			return "", err
		}
		if len(s.unfinished) == 0 {
			return s.token, nil
		}
		// No token can carry that loss.
		if err := s.checkUsable(); err != nil {
			return "", err
		}
		if err := s.tellUnfinished(); err != nil {
			return "", err
		}
		return "", errLossToTell
	})
}

// Issued gives the number of the last operation that was answered.
func (s *Session) Issued() int64 { return s.issued.Load() }

// Committed gives how many operations are known to be committed. More may be.
func (s *Session) Committed() int64 { return s.committed.Load() }

// Do runs a command exactly once, and returns its reply, which is not yet committed.
func (s *Session) Do(ctx context.Context, command ...any) (any, error) {
	return runner(s.call).do(ctx, command)
}

// Transaction runs commands on one slot as one operation, like MULTI and EXEC. A command's own error
// is a [*CommandError] among the replies, and does not stop the others.
func (s *Session) Transaction(ctx context.Context, commands ...Command) ([]any, error) {
	return runner(s.call).whole(ctx, "TRANSACTION", commands)
}

// Chain runs writes on any shards, whole or not at all, and returns their replies, committed.
// Any DEBITs and HDEBITs must come first. If one fails, those before it are paid back, and its
// [*CommandError] is returned.
func (s *Session) Chain(ctx context.Context, steps ...Command) ([]any, error) {
	return runner(s.call).whole(ctx, "CHAIN", steps)
}

// ChainOnce is [Client.ChainOnce] as an operation of this session. The code OOM is no outcome, so
// make that call again. If it is still in doubt after half of keep, the doubt is final.
func (s *Session) ChainOnce(ctx context.Context, key string, keep time.Duration, steps ...Command) ([]any, error) {
	return runner(s.call).once(ctx, key, keep, steps)
}

// WaitCommitted returns nil once all that the session has done is committed. Only ctx limits the wait.
func (s *Session) WaitCommitted(ctx context.Context) error {
	_, err := exclusively(s, func() (any, error) { return nil, s.waitCommitted(ctx) })
	return err
}

// Acknowledge accepts the loss that a [*RollbackError] told of. Numbering goes on from what was kept.
func (s *Session) Acknowledge(ctx context.Context) error {
	_, err := exclusively(s, func() (any, error) { return nil, s.acknowledge(ctx) })
	return err
}

// Resolve finishes the command that an [*InDoubtError] told of, and returns what its call would have.
func (s *Session) Resolve(ctx context.Context) (any, error) {
	return exclusively(s, func() (any, error) {
		if s.ended != nil {
			return nil, s.ended
		}
		if s.inDoubt == nil {
			return nil, ErrNothingInDoubt
		}
		return s.resolve(ctx)
	})
}

// A runner runs a command for a session or an action.
type runner func(context.Context, words) (any, error)

func (run runner) do(ctx context.Context, given Command) (any, error) {
	command, err := wordsOf(given)
	if err != nil {
		return nil, err
	}
	return run(ctx, command)
}

func (run runner) whole(ctx context.Context, name string, steps []Command) ([]any, error) {
	command, err := wholeOf(steps, name)
	if err != nil {
		return nil, err
	}
	return Values(run(ctx, command))
}

func (run runner) once(ctx context.Context, key string, keep time.Duration, steps []Command) ([]any, error) {
	command, err := onceOf(key, keep, steps)
	if err != nil {
		return nil, err
	}
	return Values(run(ctx, command))
}

func exclusively[T any](s *Session, call func() (T, error)) (none T, _ error) {
	if !s.isInUse.CompareAndSwap(false, true) {
		return none, ErrBusy
	}
	defer s.isInUse.Store(false)
	return call()
}

func (s *Session) call(ctx context.Context, command words) (any, error) {
	return exclusively(s, func() (any, error) { return s.execute(ctx, command, lastMomentOf(command)) })
}

func (s *Session) checkResolved() error {
	if s.ended != nil {
		return s.ended
	}
	if s.inDoubt != nil {
		return &UnresolvedError{s.inDoubt.clone()}
	}
	return nil
}

func (s *Session) checkUsable() error {
	if err := s.checkResolved(); err != nil {
		return err
	}
	if s.rolledBackTo != 0 {
		return s.rollback()
	}
	if s.client.isClosed() {
		return errClosed
	}
	return nil
}

func (s *Session) execute(ctx context.Context, command words, sendBy lastMoment) (any, error) {
	if err := s.checkUsable(); err != nil {
		return nil, err
	}
	if len(s.unfinished) > 0 && !s.isActing {
		ctx, cancel := context.WithTimeout(ctx, max(s.client.options.Patience, s.client.options.Timeout))
		defer cancel()
		return nil, s.waitCommitted(ctx) // It can only end in an error.
	}
	// A gateway would take it for the end of a repeat, and doubt it for ever.
	if command.is("EXEC") {
		return nil, refusef("a session runs only data commands")
	}
	// What could not be retried must not be tried.
	if err := command.checkSize(words{"SESSION", "RETRY", s.token}); err != nil {
		return nil, err
	}
	s.worker, s.sendBy = s.client.routes.workerFor(command), sendBy
	if err := s.keepUp(ctx); err != nil {
		return nil, err
	}
	got, err := s.sendFirst(ctx, command)
	if err != nil {
		return nil, err
	}
	if got.fate == answered {
		return s.take(command, got.reply)
	}
	s.inDoubt = command
	return s.resolve(ctx)
}

// keepUp renews an idle token, and asks which commands can be forgotten. A command can do without
// either. No command may be in doubt, since the old token is what marks its attempts.
func (s *Session) keepUp(ctx context.Context) error {
	now := time.Now()
	if now.Sub(s.usedAt) >= renewAfter {
		token, err := String(s.ask(ctx, 0, hasFallback, "ACK", "1", s.token))
		if err == nil {
			s.token = token
		} else if !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrBadToken) {
			return err
		}
	}
	s.usedAt = now
	if s.isTrimDue(now) {
		if err := s.refresh(ctx, 0, hasFallback); err != nil && !errors.Is(err, ErrUnavailable) {
			return err
		}
		s.noteTrim(now)
	}
	return nil
}

// sendFirst sends a command until it is answered or may have run. It fails only if it has no effect.
func (s *Session) sendFirst(ctx context.Context, command words) (result, error) {
	first := request{prefix: words{"SESSION", "DO", s.token}, command: command, sendBy: s.sendBy}
	if worker := s.worker; worker != nil {
		got := worker.send(ctx, 0, first)
		if got.fate == answered {
			return got, nil
		}
		// No error of a worker's is believed. It is left to the gateways to say what is wrong.
		s.worker = nil
		if got.leavesDoubt() {
			return got, nil
		}
		s.client.routes.noteRefusal(worker, got.err)
	}
	first.blocks = blockingTime(command)
	var l lane
	if command.is("CHAIN") {
		l = mayWait
	}
	tries := s.client.attempts(ctx, s.client.options.Patience)
	for ; tries.next(); l = mayWait {
		switch got := tries.send(l, first); {
		case got.fate == answered:
			return got, nil
		case got.leavesDoubt():
			tries.passOver()
			return got, nil
		case got.code() == "BADTOKEN":
			tries.noteRefusal()
		case !got.mayDoBetter():
			return got, s.translate(got.err)
		}
	}
	return result{}, s.giveUp(&tries)
}

func (s *Session) resolve(ctx context.Context) (any, error) {
	command := s.inDoubt
	retry := request{prefix: words{"SESSION", "RETRY", s.token}, command: command, blocks: blockingTime(command), sendBy: s.sendBy}
	tries := s.client.attempts(ctx, s.client.options.Patience)
	for tries.next() {
		switch got := tries.send(mayWait, retry); {
		case got.fate == answered:
			// A retry is answered only once it is committed.
			s.learn(s.Issued() + 1)
			return s.take(command, got.reply)
		case got.neverRuns(), got.code() == "ROLLBACK":
			s.inDoubt = nil
			return nil, s.translate(got.err)
		// Any other error is about this attempt, and the first may have run all the same.
		case got.neverRunsThere(), got.code() == "BADTOKEN":
			tries.noteRefusal()
		}
	}
	// A retry would begin an order that has not run, so a late one is not safe either.
	if refusal := tries.badToken(); refusal != nil || tries.cause == errTooLate {
		refusal = cmp.Or(refusal, errTooLate)
		doubt := &InDoubtError{command.clone(), true, refusal}
		s.ended = fmt.Errorf("%w: %v", ErrEnded, doubt)
		return nil, doubt
	}
	if tries.areUnanimous() {
		s.inDoubt = nil
		return nil, s.translate(tries.cause)
	}
	return nil, &InDoubtError{command.clone(), false, tries.cause}
}

// take records a command's answer, whose shape its pipeline has checked.
func (s *Session) take(command words, answer any) (any, error) {
	pair := answer.([]any)
	s.token, s.inDoubt = pair[0].(string), nil
	s.record(command)
	if command.is("CHAIN") {
		s.learn(s.Issued())
	}
	return outcomeOf(command, pair[1])
}

func (s *Session) waitCommitted(ctx context.Context) error {
	if err := s.checkUsable(); err != nil {
		return err
	}
	for s.Committed() < s.Issued() {
		committed, err := Int(s.ask(ctx, s.client.options.Patience, 0, "WAIT", waitSliceMs, s.token))
		if err == nil {
			s.learn(committed)
		} else if !errors.Is(err, ErrUnavailable) {
			return err
		} else if err := s.client.sleep(ctx, firstPause); err != nil {
			return unavailable(err)
		}
	}
	if s.isActing {
		return nil
	}
	return s.tellUnfinished()
}

func (s *Session) acknowledge(ctx context.Context) error {
	if s.rolledBackTo == 0 {
		return nil
	}
	worldLine := strconv.FormatInt(s.rolledBackTo, 10)
	token, err := String(s.ask(ctx, s.client.options.Patience, 0, "ACK", worldLine, s.token))
	if err != nil {
		return err
	}
	s.token = token
	s.acceptLoss(s.isActing)
	return nil
}

func (s *Session) refresh(ctx context.Context, patience time.Duration, l lane) error {
	info, err := Values(s.ask(ctx, patience, l, "INFO", s.token))
	if err != nil {
		return err
	}
	field := func(name string) (int64, error) {
		at := slices.IndexFunc(info, func(item any) bool { return item == name })
		if at < 0 || at+1 == len(info) {
			return 0, fmt.Errorf("tidemark: SESSION INFO has no %s", name)
		}
		return Int(info[at+1], nil)
	}
	issued, issuedErr := field("issued")
	committed, committedErr := field("committed")
	if err := errors.Join(issuedErr, committedErr); err != nil {
		return err
	}
	s.issued.Store(issued)
	s.learn(committed)
	return nil
}

// ask sends a SESSION command that is safe to repeat, until a gateway answers.
func (s *Session) ask(ctx context.Context, patience time.Duration, l lane, verb string, args ...string) (any, error) {
	if s.client.isClosed() {
		return nil, errClosed
	}
	question := request{command: append(words{"SESSION", verb}, args...)}
	if verb != "NEW" {
		l |= mayWait
	}
	if s.worker != nil && s.worker.isReachable.Load() {
		if got := s.worker.send(ctx, mayWait, question); got.fate == answered {
			return got.reply, nil
		}
		s.worker = nil
	}
	wrongPasswords := 0
	tries := s.client.attempts(ctx, patience)
	for tries.next() {
		switch got := tries.send(l, question); {
		case got.fate == answered:
			return got.reply, nil
		case got.code() == "BADTOKEN":
			tries.noteRefusal()
		case !got.mayDoBetter():
			return nil, s.translate(got.err)
		// Opening a session reports a wrong password at once. Later calls wait for it to be fixed.
		case got.isWrongPassword() && (verb == "NEW" || verb == "INFO"):
			if wrongPasswords++; wrongPasswords == len(s.client.gateways) {
				return nil, s.translate(got.err)
			}
		}
	}
	return nil, s.giveUp(&tries)
}

// giveUp gives the error of a call that no gateway has served, and that has no effect.
func (s *Session) giveUp(tries *attempts) error {
	if refusal := tries.badToken(); refusal != nil {
		return fmt.Errorf("%w: %v", ErrBadToken, refusal)
	}
	return unavailable(tries.cause)
}

// translate gives the error for a refusal that is believed.
func (s *Session) translate(refusal error) error {
	var worldLine, kept, issued int64
	if _, err := fmt.Sscanf(refusal.Error(), "ROLLBACK worldline=%d kept=%d issued=%d", &worldLine, &kept, &issued); err != nil {
		return &RefusedError{refusal.Error()}
	}
	s.issued.Store(issued)
	s.learn(kept)
	s.rolledBackTo = worldLine
	return s.rollback()
}

func isRollback(err error) bool { return errors.As(err, new(*RollbackError)) }
