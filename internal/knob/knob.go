package knob

import (
	"os"
	"strconv"
)

func Get(name string, value int) int {
	if parsed, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return parsed
	}
	return value
}
