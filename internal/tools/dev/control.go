package dev

import (
	"context"
	"errors"
	"os"
)

func (c *Cluster) child(i int) *child {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i].child
}

// Running reports whether node i's process exists; a paused one does.
func (c *Cluster) Running(i int) bool { return c.child(i).running() }

// Kill ends node i with SIGKILL, if it is running, and returns once it is gone.
func (c *Cluster) Kill(i int) error { return c.child(i).kill() }

// Signal sends a signal to node i. With SIGSTOP, on Linux, it returns once the node has stopped.
func (c *Cluster) Signal(i int, signal os.Signal) error { return c.child(i).signal(signal) }

// Wait returns once node i has exited, with the reason if it failed.
func (c *Cluster) Wait(ctx context.Context, i int) error {
	child := c.child(i)
	select {
	case <-child.exited:
		return child.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Restart starts node i again, killing it first if it is running. It doesn't wait for the node to be ready.
func (c *Cluster) Restart(i int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.nodes[i].child.kill(); err != nil {
		return err
	}
	if err := c.launch(i); err != nil {
		return err
	}
	return c.publish()
}

// SetBinary chooses the program that node i runs from its next start on, as an upgrade does.
func (c *Cluster) SetBinary(i int, path string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[i].binary = path
}

// Add starts one more node, which joins the cluster, and returns its number. It doesn't wait for the node to be ready.
func (c *Cluster) Add() (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.addMember(0); err != nil {
		return 0, err
	}
	i := len(c.nodes) - 1
	if err := c.launch(i); err != nil {
		c.nodes = c.nodes[:i]
		return 0, err
	}
	return i, errors.Join(c.savePorts(), c.publish())
}

// Stop ends the nodes that this Cluster started. It deletes a temporary directory, and keeps any other.
func (c *Cluster) Stop() error { return c.stop(c.options.Dir == "") }

// Destroy ends the nodes at once, and deletes their directories, their logs and their disk marks.
func (c *Cluster) Destroy() error { return c.stop(true) }

func (c *Cluster) stop(destroy bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var errs []error
	if !c.stopped {
		c.stopped = true
		var children []*child
		for _, m := range c.nodes {
			if m.child != nil {
				children = append(children, m.child)
			}
		}
		if !destroy {
			askToStop(children, stopGrace)
		}
		for _, child := range children {
			errs = append(errs, child.kill())
		}
		c.admin.Close()
		errs = append(errs, c.dir.close())
	}
	if destroy {
		errs = append(errs, c.dir.remove(c.processes()))
	}
	return errors.Join(errs...)
}
