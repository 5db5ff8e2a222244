package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/latelydb/lately/internal/tools/replay"
	"github.com/latelydb/lately/internal/wire/api"
)

const replayLoadForm = "TABLE=FILE,as-of=TIME[,at=TIME][,replace][,mapping=FILE]"

// replayLoad is one --load of lately replay.
type replayLoad struct {
	replay.Load
	paths []string
}

func parseReplayLoad(text string) (l replayLoad, err error) {
	settings, err := csv.NewReader(strings.NewReader(text)).Read()
	if err != nil {
		return l, fmt.Errorf("it must be %s", replayLoadForm)
	}
	var pattern string
	if l.Table, pattern, _ = strings.Cut(settings[0], "="); pattern == "" {
		return l, fmt.Errorf("it must be %s", replayLoadForm)
	}
	if l.paths, _ = filepath.Glob(pattern); l.paths == nil { // then opening it says why
		l.paths = []string{pattern}
	}
	for _, setting := range settings[1:] {
		switch name, value, _ := strings.Cut(setting, "="); {
		case name == "as-of":
			l.AsOf, err = api.ParseTime(value)
		case name == "at":
			l.At, err = api.ParseTime(value)
		case name == "mapping":
			err = l.Mapping.ReadFile(value)
		case setting == "replace":
			l.Replace = true
		default:
			err = fmt.Errorf("is no part of %s", replayLoadForm)
		}
		if err != nil {
			return l, fmt.Errorf("%s: %w", api.Quote(setting), err)
		}
	}
	if l.AsOf.IsZero() {
		return l, errors.New("it needs as-of=TIME, the time at which the snapshot's export began")
	}
	return l, nil
}

// openLoads gives the options their Loads. Call release even after an error.
func (c *replayCommand) openLoads() (release func(), err error) {
	release = func() {}
	for _, l := range c.loads {
		for _, path := range l.paths {
			if c.isOutput(path) {
				return release, fmt.Errorf("%s is both an input and the output", path)
			}
		}
		releaseEarlier := release
		sources, _, releaseThese, err := openSources(l.paths)
		release = func() { releaseEarlier(); releaseThese() }
		if err != nil {
			return release, err
		}
		l.Sources = sources
		c.options.Loads = append(c.options.Loads, l.Load)
	}
	return release, nil
}
