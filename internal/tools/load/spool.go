package load

import (
	"bufio"
	"fmt"
	"io"
	"os"
)

// spool holds a load's commands in a temporary file.
type spool struct {
	file     *os.File
	out      *bufio.Writer
	commands []spooledCommand
	size     int64
}

type spooledCommand struct {
	shard, size int
	at          int64
}

func newSpool() (*spool, error) {
	file, err := os.CreateTemp("", "lately-load-")
	if err != nil {
		return nil, spoolError(err)
	}
	s := &spool{file: file, out: bufio.NewWriterSize(file, 4*commandBytes)}
	if err := os.Remove(file.Name()); err != nil { // at once, so that not even a kill leaves it behind
		s.close()
		return nil, spoolError(err)
	}
	return s, nil
}

func spoolError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("using a temporary file in %s, which TMPDIR can change: %w", os.TempDir(), err)
}

func (s *spool) add(shard int, command []byte) error {
	s.commands, s.size = append(s.commands, spooledCommand{shard, len(command), s.size}), s.size+int64(len(command))
	_, err := s.out.Write(command)
	return spoolError(err)
}

func (s *spool) flush() error { return spoolError(s.out.Flush()) }

func (s *spool) read(c spooledCommand) ([]byte, error) {
	command := make([]byte, c.size)
	_, err := io.ReadFull(io.NewSectionReader(s.file, c.at, int64(c.size)), command)
	return command, spoolError(err)
}

func (s *spool) close() { _ = s.file.Close() } // it has no name, and nothing more is read from it
