package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const configFlag = "config"

// applySettings sets each flag that the command line omits from its environment variable, such as
// TYTO_S3_LISTEN for --s3-listen, or else from the file that --config names.
func applySettings(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "TYTO_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		value := strings.TrimSpace(os.Getenv(variable))
		if flag.Changed || value == "" {
			return
		}
		values := []string{value}
		if isList(flag) {
			values = strings.Split(value, ",")
		}
		if setErr := setFlag(flags, flag, values); setErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", variable, setErr))
		}
	})
	if path := flags.Lookup(configFlag).Value.String(); err == nil && path != "" {
		if err := applyConfigFile(flags, path); err != nil {
			return fmt.Errorf("config file %s: %w", path, err)
		}
	}
	return err
}

func isList(flag *pflag.Flag) bool {
	_, isSlice := flag.Value.(pflag.SliceValue)
	return isSlice
}

func setFlag(flags *pflag.FlagSet, flag *pflag.Flag, values []string) error {
	for _, value := range values {
		if err := flags.Set(flag.Name, strings.TrimSpace(value)); err != nil {
			return err
		}
	}
	return nil
}

// applyConfigFile reads a YAML mapping from flag names to values. Values stay text, as on the
// command line, so that a zone named 01 or no is not converted.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var settings map[string]yaml.Node
	decoder := yaml.NewDecoder(file)
	if err := decoder.Decode(&settings); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("expected YAML lines such as \"zone: a\": %w", err)
	}
	var surplus map[string]any
	if err := decoder.Decode(&surplus); len(surplus) > 0 || err != nil && !errors.Is(err, io.EOF) {
		return errors.New("expected one YAML document, but there is more after ---")
	}
	for name, setting := range settings {
		if err := applySetting(flags, name, &setting); err != nil {
			return fmt.Errorf("line %d: %w", setting.Line, err)
		}
	}
	return nil
}

func applySetting(flags *pflag.FlagSet, name string, setting *yaml.Node) error {
	flag := flags.Lookup(name)
	if flag == nil || name == configFlag || name == "help" {
		return fmt.Errorf("unknown setting %q: expected a flag of `tyto server --help`, without its dashes", name)
	}
	var values []string
	var err error
	if setting.Kind == yaml.SequenceNode && isList(flag) {
		err = setting.Decode(&values)
	} else {
		values = make([]string, 1)
		err = setting.Decode(&values[0])
	}
	switch {
	case err != nil:
		return fmt.Errorf("setting %q: %w", name, err)
	case setting.Tag == "!!null":
		return fmt.Errorf("setting %q has no value", name)
	case flag.Changed:
		return nil
	default:
		return setFlag(flags, flag, values)
	}
}
