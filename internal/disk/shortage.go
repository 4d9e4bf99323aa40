package disk

import (
	"errors"
	"slices"
	"syscall"
)

var shortageErrors = []error{ErrFull, syscall.EAGAIN, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}

// IsShortage reports whether err is due to a lack of space, descriptors or memory, and so says nothing about the files.
func IsShortage(err error) bool {
	return slices.ContainsFunc(shortageErrors, func(shortage error) bool { return errors.Is(err, shortage) })
}
