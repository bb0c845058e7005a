package tidemark

import (
	"slices"
	"strconv"
	"time"
)

// What a server has said of its cluster is used for this long.
const outlookLasts = 2 * time.Second

// An outlook is what a server knows of its cluster. It is asked only while some reply is late.
type outlook struct {
	at time.Time
	// It answers PING, and can serve nothing.
	isCutOff bool
	// The first and last slot of each shard that is out of service, in order.
	down []int64
}

// look gives the server's outlook. One that will not say, such as an older one, has no bad news.
func (s *server) look() *outlook {
	s.lookMu.Lock()
	defer s.lookMu.Unlock()
	if last := s.outlook.Load(); last != nil && time.Since(last.at) < suspectAfter {
		return last
	}
	got := s.askAside("TIDEMARK", "DOWN")
	seen := &outlook{at: time.Now(), isCutOff: got.isSilence() || got.isOutage()}
	slots, _ := got.reply.([]any)
	for _, slot := range slots {
		number, _ := slot.(int64)
		seen.down = append(seen.down, number)
	}
	s.outlook.Store(seen)
	return seen
}

// isCutOff reports whether this server has lost its cluster, while some gateway has not.
func (s *server) isCutOff() bool {
	return s.look().isCutOff &&
		slices.ContainsFunc(s.client.gateways, func(other *server) bool { return !other.look().isCutOff })
}

// isForDownShard reports whether the command would wait out its timeout, and hold up those behind it.
func (s *server) isForDownShard(command words) bool {
	seen := s.outlook.Load()
	if seen == nil || len(seen.down) == 0 || time.Since(seen.at) > outlookLasts {
		return false
	}
	return slices.ContainsFunc(keysOf(command), func(key string) bool {
		at, isEnd := slices.BinarySearch(seen.down, int64(slotOf(key)))
		return isEnd || at%2 == 1
	})
}

// keysOf gives a key for each shard that a command may go to.
func keysOf(command words) (keys []string) {
	switch {
	case command.is("SESSION"):
	case command.is("MGET"), command.is("DEL"), command.is("UNLINK"), command.is("EXISTS"), command.is("TOUCH"):
		return command[1:]
	case command.is("MSET"):
		for at := 1; at < len(command); at += 2 {
			keys = append(keys, command[at])
		}
	case command.is("CHAIN"):
		steps := command[1:]
		if command.isChainOnce() && len(command) > 4 {
			keys, steps = append(keys, command[2]), command[4:]
		}
		for len(steps) > 0 {
			count, err := strconv.Atoi(steps[0])
			if err != nil || count < 2 || count >= len(steps) {
				break
			}
			keys, steps = append(keys, steps[2]), steps[1+count:]
		}
	default:
		if key, ok := keyOf(command); ok {
			keys = append(keys, key)
		}
	}
	return keys
}
