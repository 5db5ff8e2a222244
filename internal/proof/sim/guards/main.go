// Command guards shows that the tests can fail. It takes each safety guard out
// of the source in turn, and lists the tests that then notice.
//
//	go run ./internal/proof/sim/guards [-only REGEXP] [-seeds N] [-all | -quick]
//
// An edit is given to the compiler as an overlay, so the working tree is not
// touched and the product holds no switch that turns a guard off.
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

var (
	listAll    = flag.Bool("all", false, "name every test that fails, not just two")
	quick      = flag.Bool("quick", false, "stop at the first test that fails, and try no random seeds")
	failedTest = regexp.MustCompile(`(?m)^--- FAIL: (Test\w+)`)
	failedSeed = regexp.MustCompile(`(?s)seeds_test.go:\d+: (\w+), at .*?-seed (\d+)`)
)

func main() {
	log.SetFlags(0)
	only := flag.String("only", "", "take out only the guards whose names match")
	seeds := flag.Int("seeds", 500, "how many random seeds to try beside the scripted tests")
	flag.Parse()
	pattern, err := regexp.Compile(*only)
	if err != nil {
		log.Fatal(err)
	}
	chosen := slices.DeleteFunc(slices.Clone(guards), func(g guard) bool { return !pattern.MatchString(g.name) })
	if len(chosen) == 0 {
		log.Fatalf("no guard matches %q", *only)
	}
	if err := run(chosen, *seeds); err != nil {
		log.Fatal(err)
	}
}

func run(chosen []guard, seeds int) error {
	dir, err := os.MkdirTemp("", "lately-guards-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()

	// A test that fails anyway would catch everything.
	control := exec.Command("go", "test", "-timeout", "30m", "./internal/proof/sim", "./internal/store/wal", "./internal/store/checkpoint")
	if out, err := control.CombinedOutput(); err != nil {
		return fmt.Errorf("the tests fail with every guard in place:\n%s", out)
	}

	fmt.Println("| guard taken out | tests that fail | first random seed that fails |\n| --- | --- | --- |")
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	problems := make([]error, len(chosen))
	for i, g := range chosen {
		workers.Go(func() error {
			if err := g.try(filepath.Join(dir, fmt.Sprint(i)), seeds); err != nil {
				problems[i] = fmt.Errorf("%s: %w", g.name, err)
			}
			return nil
		})
	}
	return errors.Join(workers.Wait(), errors.Join(problems...))
}

// try runs the tests without the guard, and prints a row of the table.
func (g guard) try(prefix string, seeds int) error {
	binary, err := g.build(prefix)
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(binary) }()
	// The exit status says no more than the output.
	runScripts := func(selection string) []byte {
		out, _ := exec.Command(binary, "-test.cpu=1", "-test.timeout=30m", "-test.skip=^Test(Seed|Known)", fmt.Sprint("-test.failfast=", *quick), selection).CombinedOutput()
		return out
	}
	var out []byte
	if test, isLong := longTestOf[g.name]; *quick && isLong {
		out = runScripts("-test.run=^" + test + "$")
	}
	if *quick && !failedTest.Match(out) {
		out = runScripts("-test.short")
	}
	if !failedTest.Match(out) {
		out = runScripts("-test.short=false")
	}
	var tests []string
	for _, match := range failedTest.FindAllSubmatch(out, -1) {
		tests = append(tests, "`"+string(match[1])+"`")
	}
	if len(tests) > 2 && !*listAll {
		tests = append(tests[:2], fmt.Sprintf("%d more", len(tests)-2))
	}
	seed := "-"
	if g.tests == simulator && !*quick {
		out, _ = exec.Command(binary, "-test.cpu=1", "-test.run=^TestSeeds$", "-failures=1", fmt.Sprint("-seeds=", seeds)).CombinedOutput()
		if match := failedSeed.FindSubmatch(out); match != nil {
			seed = fmt.Sprintf("%s (%s)", match[2], match[1])
		}
	}
	fmt.Printf("| %s | %s | %s |\n", g.name, strings.Join(tests, ", "), seed)
	if len(tests) == 0 {
		return errors.New("no scripted test noticed")
	}
	return nil
}

func (g guard) build(prefix string) (binary string, err error) {
	source, err := g.mutate(".")
	if err != nil {
		return "", err
	}
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{filepath.Join("internal", g.file): prefix + ".go"}})
	if err != nil {
		return "", err
	}
	if err := errors.Join(os.WriteFile(prefix+".go", source, 0o600), os.WriteFile(prefix+".json", overlay, 0o600)); err != nil {
		return "", err
	}
	binary = prefix + ".test"
	compile := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-s", "-o", binary, "-overlay", prefix+".json", "./internal/"+g.tests)
	compile.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400") // every core has a guard, so the compiler's threads would only cost CPU
	if out, err := compile.CombinedOutput(); err != nil {
		return "", fmt.Errorf("the edit doesn't compile:\n%s", out)
	}
	return binary, nil
}

// mutate returns the guard's file without the guard.
func (g guard) mutate(root string) ([]byte, error) {
	source, err := os.ReadFile(filepath.Join(root, "internal", g.file))
	if err != nil {
		return nil, err
	}
	if n := bytes.Count(source, []byte(g.with)); n != 1 {
		return nil, fmt.Errorf("%s holds %q %d times, not once", g.file, g.with, n)
	}
	return bytes.Replace(source, []byte(g.with), []byte(g.without), 1), nil
}
