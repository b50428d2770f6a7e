package main

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/brightgate/tutti/bench/cores"
)

// helper is this program in another role. It takes orders, and answers each with a line.
type helper struct {
	orders  io.Writer
	answers *bufio.Reader
	err     error // the first
}

func (t *trial) startHelper(cpus cores.Set, args ...string) (*helper, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(program, args...)
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	orders, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	answers, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(cpus.Pin(cmd), cmd.Start()); err != nil {
		return nil, err
	}
	t.cleanUp = append(t.cleanUp, func() {
		cmd.Process.Kill()
		cmd.Wait()
	})
	return &helper{orders: orders, answers: bufio.NewReader(answers)}, nil
}

func (h *helper) ask(order string) string {
	fmt.Fprintln(h.orders, order)
	answer, err := h.answers.ReadString('\n')
	if err != nil && h.err == nil {
		h.err = fmt.Errorf("a helper did not answer %q: %w", order, err)
	}
	return strings.TrimSpace(answer)
}

// obey is the helper's end.
func obey(answer func(order string) string) error {
	orders := bufio.NewScanner(os.Stdin)
	for orders.Scan() {
		fmt.Println(answer(orders.Text()))
	}
	return orders.Err()
}
