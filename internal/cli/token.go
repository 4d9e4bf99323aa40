package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

const (
	tokenVariable  = "TYTO_TOKEN"
	minTokenLength = 16
)

func newTokenCommand() *cobra.Command {
	return &cobra.Command{
		Use: "token FILE", Short: "Write a new join token to a file that only its owner can read", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			// Overwriting a token would lock a node out of its cluster.
			file, err := os.OpenFile(arguments[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(file, rand.Text()+rand.Text())
			return errors.Join(err, file.Close())
		},
	}
}

// readToken returns the join token from path, or from the environment if path is empty. It is never
// taken from a flag, because other users can read a process's arguments.
func readToken(path string) (string, error) {
	token := os.Getenv(tokenVariable)
	if path != "" {
		content, err := os.ReadFile(path)
		if err != nil {
			return "", fmt.Errorf("--token-file: %w", err)
		}
		token = string(content)
	} else if token == "" {
		return "", errors.New("the join token is missing: set --token-file or " + tokenVariable)
	}
	token = trimFileValue(token)
	if len(token) < minTokenLength {
		return "", fmt.Errorf("the join token has %d characters: expected at least %d", len(token), minTokenLength)
	}
	return token, nil
}

// trimFileValue removes the byte order mark and the white space that an editor adds to a file with one value.
func trimFileValue(content string) string {
	return strings.TrimSpace(strings.TrimPrefix(content, "\uFEFF"))
}
