// Package cluster starts real servers for tests. $TIDEMARK names the binary.
package cluster

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Ports, as distances from the session port.
const (
	Session = 0
	Fast    = 4
	Durable = 5
)

// A Cluster runs until its test ends. Node i has the address 127.0.0.(10+i).
type Cluster struct {
	t     testing.TB
	dir   string
	port  int
	nodes int
}

// Start runs `tidemark up` with these options. Without $TIDEMARK it skips the test.
func Start(t testing.TB, nodes int, options ...string) *Cluster {
	if os.Getenv("TIDEMARK") == "" {
		t.Skip("set TIDEMARK to a built binary")
	}
	c := &Cluster{t, t.TempDir() + "/data", ReservePorts(t), nodes}
	shape := []string{"up", "--dir", c.dir, "--port", fmt.Sprint(c.port), "--nodes", fmt.Sprint(nodes)}
	Run(t, exec.Command(os.Getenv("TIDEMARK"), append(shape, options...)...), "ready")
	return c
}

// ReservePorts is as reserve_ports in clients/scenarios/cluster.py, which has the same range.
func ReservePorts(t testing.TB) int {
	for range 10_000 {
		port := 31_600 + 16*rand.IntN(20)
		if claim, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port+9)); err == nil {
			t.Cleanup(func() { claim.Close() })
			return port
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Fatal("no ports are free")
	return 0
}

// Run starts a program that lasts as long as the test, and returns once it has printed the sign.
func Run(t testing.TB, program *exec.Cmd, sign string) {
	output, err := program.StdoutPipe()
	if err == nil {
		err = program.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		program.Process.Signal(syscall.SIGTERM)
		program.Wait()
	})
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.Contains(lines.Text(), sign) {
			go io.Copy(io.Discard, output)
			return
		}
	}
	t.Fatalf("%v ended before it was ready", program)
}

// Valkey starts a server to compare with, and returns its URL.
func Valkey(t testing.TB, options ...string) string {
	if _, err := exec.LookPath("valkey-server"); err != nil {
		t.Skip(err)
	}
	port := fmt.Sprint(ReservePorts(t))
	shape := []string{"--bind", "127.0.0.1", "--port", port, "--dir", t.TempDir(), "--save", ""}
	Run(t, exec.Command("valkey-server", append(shape, options...)...), "Ready to accept")
	return "redis://127.0.0.1:" + port
}

// URLs gives that port of each node.
func (c *Cluster) URLs(port int) (urls []string) {
	for node := range c.nodes {
		urls = append(urls, fmt.Sprintf("redis://127.0.0.%d:%d", 10+node, c.port+port))
	}
	return urls
}

// Status is a part of what `tidemark status --json` gives.
type Status struct {
	Healthy   bool
	WorldLine int
	Processes []struct {
		Role      string
		Node, Pid int
	}
}

// Healthy waits for the cluster to be so.
func (c *Cluster) Healthy() (status Status) {
	Until(c.t, "a healthy cluster", func() bool {
		status = Status{}
		report, _ := exec.Command(os.Getenv("TIDEMARK"), "status", "--json", "--dir", c.dir).Output()
		return json.Unmarshal(report, &status) == nil && status.Healthy
	})
	return status
}

// Pids waits for a healthy cluster, and gives its processes with that role on those nodes.
func (c *Cluster) Pids(role string, nodes ...int) (pids []int) {
	for _, process := range c.Healthy().Processes {
		if process.Role == role && process.Pid > 0 && slices.Contains(nodes, process.Node) {
			pids = append(pids, process.Pid)
		}
	}
	if len(pids) == 0 {
		c.t.Fatalf("nodes %v have no %s", nodes, role)
	}
	return pids
}

// Signal sends a signal to each process.
func Signal(signal syscall.Signal, pids ...int) {
	for _, pid := range pids {
		syscall.Kill(pid, signal)
	}
}

// Until fails the test if the condition does not come to hold within a minute.
func Until(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("gave up waiting for", what)
		}
	}
}
