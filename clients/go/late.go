package tidemark

import (
	"errors"
	"strconv"
	"time"
)

var errTooLate = errors.New("half of the order's seconds have passed, so its key might expire before another attempt")

// A lastMoment is when a command may last be sent. The zero value never passes.
type lastMoment struct{ at time.Time }

// lastMomentOf gives an order half of its seconds from now. An attempt that came after its key had
// expired would run it again.
func lastMomentOf(command words) lastMoment {
	if !command.isChainOnce() || len(command) < 4 {
		return lastMoment{}
	}
	seconds, err := strconv.ParseInt(command[3], 10, 64)
	if err != nil || seconds <= 0 || seconds > int64(forever/time.Second) {
		return lastMoment{}
	}
	return lastMoment{time.Now().Add(time.Duration(seconds) * time.Second / 2)}
}

// hasPassed asks both clocks. The monotonic one stands still while a machine is suspended, and the
// other may be set back.
func (m lastMoment) hasPassed() bool {
	if m.at.IsZero() {
		return false
	}
	now := time.Now()
	return now.After(m.at) || now.Round(0).After(m.at.Round(0))
}
