package audit

import "os"

// File appends to the file that has its path at the time of each write, so renaming the file rotates the log.
type File struct {
	path string
	file *os.File
}

// OpenFile creates the file if it is missing.
func OpenFile(path string) (*File, error) {
	opened := &File{path: path}
	return opened, opened.reopen()
}

func (f *File) reopen() error {
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_ = f.file.Close() // It is nil at first.
	f.file = file
	return nil
}

// Write is not safe for concurrent use. It keeps the previous file if it cannot open a new one.
func (f *File) Write(batch []byte) (int, error) {
	atPath, _ := os.Stat(f.path)
	if opened, _ := f.file.Stat(); !os.SameFile(atPath, opened) {
		_ = f.reopen()
	}
	return f.file.Write(batch)
}
