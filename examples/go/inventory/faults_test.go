package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidemark/internal/cluster"
)

const (
	players             = 24
	shoppers            = 32
	ordersBetweenFaults = 200
)

// Crowns are scarce, so many orders for one fail after the buyer's gold was taken, and pay that back.
var firstStock = map[string]int64{"gold": 1_000_000, "sword": 100_000, "crown": 1}

type placed struct {
	order
	path, body string
	outcome    reply
}

// insist repeats a request, as a caller must, until its outcome is known or the test has failed.
func insist(t *testing.T, address, method, path, body string) reply {
	for end := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		got := call(method, address, path, body)
		if (got.status != 0 && got.status != 503) || t.Failed() {
			return got
		}
		if time.Now().After(end) {
			t.Errorf("%s has no outcome: %v", path, got)
		}
	}
}

// place sends a new order to both services at once, as an impatient balancer might.
func place(t *testing.T, addresses [2]string, id int64) placed {
	o := order{
		Buyer:  fmt.Sprint("p", rand.IntN(players)),
		Seller: fmt.Sprint("p", rand.IntN(1+rand.IntN(players))),
		Item:   []string{"sword", "crown"}[id%2],
		Count:  1,
		Price:  1 + rand.Int64N(100),
	}
	body, _ := json.Marshal(o)
	p, other := placed{order: o, path: fmt.Sprint("/orders/", id), body: string(body)}, make(chan reply)
	go func() { other <- insist(t, addresses[1], "PUT", p.path, p.body) }()
	p.outcome = insist(t, addresses[0], "PUT", p.path, p.body)
	if twin := <-other; twin != p.outcome || (twin.status != 200 && twin.status != 402) {
		t.Errorf("%s gave %v and %v", p.path, p.outcome, twin)
	}
	return p
}

func TestNoOrderRunsTwiceOrInPart(t *testing.T) {
	c := cluster.Start(t, 3, "--shards", "6", "--workers", "3", "--copies", "2", "--on-crash", "rollback")
	urls, addresses := c.URLs(cluster.Durable), [2]string{freeAddress(t, 0), freeAddress(t, 1)}
	first := startService(t, "tidemark", addresses[0], urls)
	startService(t, "tidemark", addresses[1], []string{urls[1], urls[2], urls[0]})
	want := map[string]map[string]int64{}
	for number := range players {
		player := fmt.Sprint("p", number)
		want[player] = maps.Clone(firstStock)
		for item, count := range firstStock {
			body, _ := json.Marshal(grant{player, item, count})
			insist(t, addresses[0], "PUT", "/grants/"+player+item, string(body))
		}
	}

	var ids atomic.Int64
	var isOver atomic.Bool
	var running sync.WaitGroup
	var orders [shoppers][]placed
	eachShopper := func(work func(shopper int)) {
		for shopper := range shoppers {
			running.Add(1)
			go func() { defer running.Done(); work(shopper) }()
		}
	}
	stop := func() { isOver.Store(true); running.Wait() }
	defer stop()
	eachShopper(func(shopper int) {
		for !isOver.Load() && !t.Failed() {
			orders[shopper] = append(orders[shopper], place(t, addresses, ids.Add(1)))
		}
	})
	kill := func(pids []int) {
		cluster.Signal(syscall.SIGSTOP, pids...)
		cluster.Signal(syscall.SIGKILL, pids...)
	}
	pause := func(pids []int) {
		cluster.Signal(syscall.SIGSTOP, pids...)
		time.Sleep(1500 * time.Millisecond)
		cluster.Signal(syscall.SIGCONT, pids...)
	}
	for _, fault := range []func(){
		func() {
			first.Process.Kill()
			first.Wait()
			startService(t, "tidemark", addresses[0], urls)
		},
		func() { kill(c.Pids("gateway", 0)) },
		func() { pause(c.Pids("gateway", 1)) },
		func() { kill(c.Pids("worker", 1)) },
		func() { pause(c.Pids("worker", 2)) },
		func() { kill(c.Pids("coordinator", 0, 1, 2)) },
		// With their mirrors gone too, all that was not committed is rolled back.
		func() { kill(append(c.Pids("worker", 0, 1, 2), c.Pids("gateway", 0, 1, 2)...)) },
		func() {},
	} {
		goal := ids.Load() + ordersBetweenFaults
		cluster.Until(t, "more orders", func() bool { return ids.Load() >= goal || t.Failed() })
		fault()
	}
	stop()

	eachShopper(func(shopper int) {
		for _, p := range orders[shopper] {
			if again := insist(t, addresses[0], "PUT", p.path, p.body); again != p.outcome {
				t.Errorf("%s gave %v, and later %v", p.path, p.outcome, again)
			}
		}
	})
	running.Wait()
	statuses := map[int]int{}
	for _, own := range orders {
		for _, p := range own {
			if statuses[p.outcome.status]++; p.outcome.status == 200 {
				want[p.Buyer]["gold"] -= p.Price
				want[p.Seller]["gold"] += p.Price
				want[p.Buyer][p.Item] += p.Count
				want[p.Seller][p.Item] -= p.Count
			}
		}
	}
	for player, counts := range want {
		text, _ := json.Marshal(counts)
		if got := insist(t, addresses[1], "GET", "/players/"+player, ""); got.body != string(text) {
			t.Errorf("%s has %v, but the orders' outcomes come to %s", player, got, text)
		}
	}
	worldLine := c.Healthy().WorldLine
	t.Logf("orders by status: %v; rollbacks: %d", statuses, worldLine-1)
	if statuses[200] == 0 || statuses[402] == 0 || worldLine < 2 {
		t.Error("the test needs orders of both outcomes, and a rollback")
	}
}
