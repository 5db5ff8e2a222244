// Package e2e tests the lately program as its users run it: real processes, sockets and disks.
package e2e
