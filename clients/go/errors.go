package tidemark

import (
	"errors"
	"fmt"
	"strings"
)

// Test for these with [errors.Is]. An error that a context caused also matches the context's.
var (
	// ErrUnavailable says that no gateway could serve the call in time. It had no effect, and never will.
	ErrUnavailable = errors.New("tidemark: unavailable")
	// ErrBadToken says that the session has expired or is another cluster's. The call had no effect.
	ErrBadToken = errors.New("tidemark: bad token")
	// ErrEnded says that the client is closed, or that the session or action is over. The call was not sent.
	ErrEnded = errors.New("tidemark: ended")
	// ErrBusy says that another call has the session. Queueing could run a credit behind a failed debit.
	ErrBusy = errors.New("tidemark: a session runs one call at a time")
	// ErrNothingInDoubt is what [Session.Resolve] gives when it has nothing to do.
	ErrNothingInDoubt = errors.New("tidemark: no command is in doubt")
	// ErrAbandoned says that the context of [Session.Run] ended. Nothing is finished, and nothing is undone.
	ErrAbandoned = errors.New("tidemark: the action was abandoned")
	// ErrNil is what [Int] and its relatives give for a nil reply, such as a missing key's.
	ErrNil = errors.New("tidemark: nil reply")
)

var (
	errClosed     = fmt.Errorf("%w: the client is closed", ErrEnded)
	errLossToTell = fmt.Errorf("%w: an abandoned action has lost commands; wait for commit to learn which", ErrUnavailable)
)

// A CommandError says that the command ran and failed, as with INSUFFICIENT or WRONGTYPE.
type CommandError struct {
	// Code is the message's first word.
	Code    string
	Message string
}

func (e *CommandError) Error() string { return e.Message }

// HasCode reports whether err is a [CommandError] with this code.
func HasCode(err error, code string) bool {
	var failed *CommandError
	return errors.As(err, &failed) && failed.Code == code
}

// A RefusedError says that the command did not run, and that something must change before it can.
type RefusedError struct{ Message string }

func (e *RefusedError) Error() string { return e.Message }

func refusef(format string, args ...any) error {
	return &RefusedError{"ERR " + fmt.Sprintf(format, args...)}
}

// A NeedsRepairError says that a chain stands in part, since an operator gave up or restored one
// of its shards. Do not send it again. Each step that failed has a [*CommandError] in Replies.
type NeedsRepairError struct{ Replies []any }

func (e *NeedsRepairError) Error() string {
	return fmt.Sprintf("tidemark: a chain ran in part, and needs repair: %v", e.Replies)
}

// An Operation is a command that a shard answered. Command is nil if it ran before [Client.Resume].
type Operation struct {
	Number  int64
	Command []string
}

// A RollbackError says that operations 1..Kept are committed, and that those in Lost are undone.
// The call had no effect. Every call gives this until [Session.Acknowledge].
type RollbackError struct {
	WorldLine int64
	Kept      int64
	Lost      []Operation
}

func (e *RollbackError) Error() string {
	return fmt.Sprintf("tidemark: a rollback kept %d operations and lost the %d after them", e.Kept, len(e.Lost))
}

// An InDoubtError says that this call's command may or may not have run. Its session does nothing
// else until [Session.Resolve]. After [Client.ChainOnce], make the same call again.
type InDoubtError struct {
	Command []string
	// Final says that nobody can tell any more.
	Final bool
	Cause error
}

func (e *InDoubtError) Error() string {
	if e.Final {
		return fmt.Sprintf("tidemark: the fate of %s can no longer be learnt: %v", e.Command[0], e.Cause)
	}
	return fmt.Sprintf("tidemark: %s may or may not have run: %v", e.Command[0], e.Cause)
}

func (e *InDoubtError) Unwrap() error { return e.Cause }

// An UnresolvedError says that this call was not sent, because an earlier command is in doubt.
// [Session.Resolve] gives the reply to that one, and not to this call.
type UnresolvedError struct{ Earlier []string }

func (e *UnresolvedError) Error() string {
	return fmt.Sprintf("tidemark: an earlier %s may have run; call Resolve for its outcome", e.Earlier[0])
}

// A serverError is an error reply to one attempt. It is not exported, so that as the cause of a
// doubt it cannot be taken for the command's outcome.
type serverError string

func (e serverError) Error() string { return string(e) }

// codeOf gives the first word of a server's error, and nothing for any other error.
func codeOf(err error) string {
	message, _ := err.(serverError)
	code, _, _ := strings.Cut(string(message), " ")
	return code
}

func unavailable(cause error) error { return fmt.Errorf("%w: %w", ErrUnavailable, cause) }
