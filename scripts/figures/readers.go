package main

import (
	"encoding/json"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// A reader finds a figure in a run's output. It returns NaN if the run has none.
type reader func(output string) float64

// field reads a member, such as "figures.recovered_s", of the output's last line of JSON.
func field(path string) reader {
	return func(output string) (value float64) {
		text := json.RawMessage(output[strings.LastIndex(output, "\n{")+1:])
		for name := range strings.SplitSeq(path, ".") {
			var object map[string]json.RawMessage
			if json.NewDecoder(strings.NewReader(string(text))).Decode(&object) != nil {
				return math.NaN()
			}
			text = object[name]
		}
		if json.Unmarshal(text, &value) != nil {
			return math.NaN()
		}
		return value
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
