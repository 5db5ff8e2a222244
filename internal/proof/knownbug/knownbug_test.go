package knownbug

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// fakeTest notes how a test ends.
type fakeTest struct {
	testing.TB
	failed, skipped bool
	cleanup         func()
}

func (f *fakeTest) Logf(string, ...any)   {}
func (f *fakeTest) Errorf(string, ...any) { f.failed = true }
func (f *fakeTest) Fatalf(string, ...any) { f.failed = true; runtime.Goexit() }
func (f *fakeTest) SkipNow()              { f.skipped = true; runtime.Goexit() }
func (f *fakeTest) Failed() bool          { return f.failed }
func (f *fakeTest) Skipped() bool         { return f.skipped }
func (f *fakeTest) Cleanup(do func())     { f.cleanup = do }

func TestWhichMarkedTestsFail(t *testing.T) {
	defer func(dir string) { journal = dir }(journal)
	journal = t.TempDir()
	for _, state := range []string{"open", "fixed"} {
		if err := os.WriteFile(filepath.Join(journal, state+".md"), []byte("# A bug\n\nState: "+state+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		name, mode string
		test       func(testing.TB)
		fails      bool
	}{
		{"the bug shows", "", func(t testing.TB) { Open(t, "open").Error("wrong") }, false},
		{"the bug ends the test", "", func(t testing.TB) { Open(t, "open").Fatal("wrong"); t.Errorf("went on") }, false},
		{"the bug is gone", "", func(t testing.TB) { Open(t, "open") }, true},
		{"the race is missed", "", func(t testing.TB) { Racy(t, "open") }, false},
		{"the set-up fails", "", func(t testing.TB) { Racy(t, "open").Error("wrong"); t.Errorf("no node") }, true},
		{"the journal lacks it", "", func(t testing.TB) { Racy(t, "other") }, true},
		{"the journal calls it fixed", "", func(t testing.TB) { Racy(t, "fixed") }, true},
		{"marks are off", "fail", func(t testing.TB) { Open(t, "open").Errorf("wrong") }, true},
	} {
		t.Setenv("LATELY_KNOWN_BUGS", c.mode)
		fake, ended := &fakeTest{TB: t, cleanup: func() {}}, make(chan struct{})
		go func() {
			defer close(ended)
			c.test(fake)
		}()
		<-ended
		fake.cleanup()
		if fake.failed != c.fails {
			t.Errorf("%s: failed is %v, want %v", c.name, fake.failed, c.fails)
		}
	}
}
