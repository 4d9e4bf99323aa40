// Command tyto is the object store's server and its command-line tools.
package main

import (
	"os"

	"github.com/tyto-store/tyto/internal/cli"
)

func main() { os.Exit(cli.Run()) }
