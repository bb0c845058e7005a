package tidemark

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// How many more commands are remembered before a server is asked which can be forgotten.
	trimEvery = 256
	// It is also asked, at most this often, while the remembered commands take this many bytes.
	trimPause = 250 * time.Millisecond
	trimBytes = 64 << 10
)

// A ledger is what a session has done and may yet lose, so that a rollback can name it.
type ledger struct {
	issued, committed atomic.Int64
	// Oldest first.
	uncommitted      []Operation
	uncommittedBytes int
	leftByTrim       int
	trimmedAt        time.Time
	// The world-line to acknowledge, or 0. Operations committed+1..issued are lost.
	rolledBackTo int64
	// What a rollback took from an action, and the action has yet to do again. Run has acknowledged
	// that loss, so the session must tell of it if Run stops short.
	unfinished          []words
	unfinishedWorldLine int64
}

// record numbers a command that was answered.
func (l *ledger) record(command words) {
	if at := slices.IndexFunc(l.unfinished, func(lost words) bool { return slices.Equal(lost, command) }); at >= 0 {
		l.unfinished = slices.Delete(l.unfinished, at, at+1)
	}
	if number := l.issued.Add(1); number > l.committed.Load() {
		l.uncommitted = append(l.uncommitted, Operation{number, command})
		l.uncommittedBytes += command.packedBytes()
	}
}

func (l *ledger) learn(committed int64) {
	l.committed.Store(committed)
	count := 0
	for ; count < len(l.uncommitted) && l.uncommitted[count].Number <= committed; count++ {
		l.uncommittedBytes -= words(l.uncommitted[count].Command).packedBytes()
	}
	l.uncommitted = slices.Delete(l.uncommitted, 0, count)
}

func (l *ledger) isTrimDue(now time.Time) bool {
	isHeavy := l.uncommittedBytes >= trimBytes && now.Sub(l.trimmedAt) >= trimPause
	return isHeavy || len(l.uncommitted) >= l.leftByTrim+trimEvery
}

func (l *ledger) noteTrim(now time.Time) { l.leftByTrim, l.trimmedAt = len(l.uncommitted), now }

func (l *ledger) rollback() *RollbackError {
	kept := l.committed.Load()
	lost := make([]Operation, max(0, l.issued.Load()-kept))
	for _, sent := range l.uncommitted {
		if at := int(sent.Number - kept - 1); at < len(lost) {
			lost[at].Command = slices.Clone(sent.Command)
		}
	}
	for _, command := range l.unfinished {
		lost = append(lost, Operation{Command: command.clone()})
	}
	for at := range lost {
		lost[at].Number = kept + 1 + int64(at)
	}
	return &RollbackError{l.rolledBackTo, kept, lost}
}

// acceptLoss forgets what a rollback took, unless an action is to do it again.
func (l *ledger) acceptLoss(isActing bool) {
	var unfinished []words
	if isActing {
		for _, lost := range l.rollback().Lost {
			unfinished = append(unfinished, lost.Command)
		}
	}
	l.unfinished, l.unfinishedWorldLine = unfinished, l.rolledBackTo
	l.issued.Store(l.committed.Load())
	l.uncommitted, l.uncommittedBytes, l.rolledBackTo = nil, 0, 0
}

// tellUnfinished waits for all else to be committed, since a rollback says that all before its loss is.
func (l *ledger) tellUnfinished() error {
	if len(l.unfinished) == 0 || l.committed.Load() < l.issued.Load() {
		return nil
	}
	l.rolledBackTo = l.unfinishedWorldLine
	return l.rollback()
}
