//go:build !linux

package main

import "context"

func keepHeapInHugePages(context.Context, int64, func() bool) {}
