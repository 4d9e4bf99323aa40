package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func loadSettings(t *testing.T, content string, arguments ...string) (*pflag.FlagSet, error) {
	path := filepath.Join(t.TempDir(), "tyto.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	flags := newServerCommand().Flags()
	require.NoError(t, flags.Parse(append(arguments, "--config", path)))
	return flags, applySettings(flags)
}

func TestFlagOverridesEnvironmentOverridesFile(t *testing.T) {
	t.Setenv("TYTO_NAME", "environment")
	t.Setenv("TYTO_REGION", "environment")
	t.Setenv("TYTO_DISK", "/d0, /d1")
	flags, err := loadSettings(t, "\uFEFFzone: 01\r\nname: file\r\nregion: file\r\ndisk: [/file]\r\njoin:\r\n  - a:1\r\n  - b:1\r\n", "--name", "flag")
	require.NoError(t, err)
	for name, expected := range map[string]string{"name": "flag", "region": "environment", "zone": "01", "disk": "[/d0,/d1]", "join": "[a:1,b:1]"} {
		require.Equal(t, expected, flags.Lookup(name).Value.String(), name)
	}
}

func TestConfigFileErrorsNameTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		"zone: a\ndisks: [/d0]":        `line 2: unknown setting "disks"`,
		"disk: /d0\ndisk: /d1":         `"disk" already defined`,
		"zone = a":                     "expected YAML lines",
		"zone: [a, b]":                 `setting "zone"`,
		"zone:":                        "has no value",
		"voter-grace-period: 60":       "missing unit in duration",
		"zone: a\n---\nregion: europe": "one YAML document",
	} {
		_, err := loadSettings(t, content)
		require.ErrorContains(t, err, expected, content)
	}
}

func TestExampleConfigFileLoads(t *testing.T) {
	content, err := os.ReadFile("../../deploy/tyto.yaml")
	require.NoError(t, err)
	flags, err := loadSettings(t, string(content))
	require.NoError(t, err)
	require.Equal(t, "a", flags.Lookup("zone").Value.String())
}
