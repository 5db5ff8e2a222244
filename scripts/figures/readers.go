package main

import (
	"encoding/json"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A reader finds a figure in a run's output. It returns NaN if the run has none.
type reader func(output string) float64

func nothing(string) float64 { return math.NaN() }

// member decodes a member, such as "figures.recovered_s", of the output's last line of JSON.
func member[T any](output, path string) (value T, found bool) {
	text := json.RawMessage(output[strings.LastIndex(output, "\n{")+1:])
	for name := range strings.SplitSeq(path, ".") {
		var object map[string]json.RawMessage
		if json.NewDecoder(strings.NewReader(string(text))).Decode(&object) != nil {
			return value, false
		}
		text = object[name]
	}
	err := json.Unmarshal(text, &value)
	return value, err == nil
}

func field(path string) reader {
	return func(output string) float64 {
		if value, found := member[float64](output, path); found {
			return value
		}
		return math.NaN()
	}
}

// figure reads one of a scenario's own.
func figure(name string) reader { return field("figures." + name) }

// phrase reads the number that stands in place of the text's #.
func phrase(text string) reader {
	pattern := regexp.MustCompile(strings.Replace(regexp.QuoteMeta(text), "#", `(-?\d+\.?\d*)`, 1))
	return func(output string) float64 {
		match := pattern.FindStringSubmatch(output)
		if match == nil {
			return math.NaN()
		}
		value, _ := strconv.ParseFloat(match[1], 64) // the pattern matches only numbers
		return value
	}
}

func (read reader) times(factor float64) reader {
	return func(output string) float64 { return read(output) * factor }
}

func gatewayCPU(output string) float64 {
	return field("server_cpu_us_per_check")(output) * figure("gateway_cpu_share")(output)
}

// seconds is a stretch of a run. Its figures come from the series, so that they mean the same for every build's benchmark.
type seconds struct{ from, to int }

func (s seconds) of(output, series string) []float64 {
	values, _ := member[[]float64](output, "series."+series)
	if len(values) < s.to {
		return []float64{math.NaN()}
	}
	return values[s.from:s.to]
}

func (s seconds) failedPercent(output string) (percent float64) {
	for _, share := range s.of(output, "check_failed_share") {
		percent += 100 * share / float64(s.to-s.from)
	}
	return percent
}

func (s seconds) excessOver(quiet seconds) reader {
	return func(output string) float64 { return max(s.failedPercent(output)-quiet.failedPercent(output), 0) }
}

func (s seconds) worstP99(output string) float64 { return slices.Max(s.of(output, "check_p99_ms")) }

func (s seconds) leastAnsweredPercent(output string) float64 {
	return 100 * (1 - slices.Max(s.of(output, "check_failed_share")))
}
