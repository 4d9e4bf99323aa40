package s3

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

const (
	amazonPrefix   = "x-amz-"
	metadataPrefix = "x-amz-meta-"
)

// feature is a part of the S3 API. The file that implements it passes it to registerFeature from an init function.
type feature struct {
	operations []*operation
	headers    []headerRule
	// parameterChecks validates the value of a query parameter, by name, in each operation that lists the parameter.
	parameterChecks map[string]parameterCheck
	// statusByCode has the feature's error codes whose status is not 400.
	statusByCode map[string]int
}

type parameterCheck func(selected *operation, value string) error

// headerRule says which requests may have a header. An x-amz-* header without a rule is refused, and any other is ignored.
type headerRule struct {
	names []string
	// isAllowed is nil if every operation accepts the header.
	isAllowed func(*operation) bool
	// values, unless nil, lists the only values that are accepted.
	values []string
	// check, unless nil, validates the value. It is the only part of the rule that applies to an empty one.
	check func(selected *operation, name, value string) error
}

type namedHeaderRule struct {
	name string
	*headerRule
}

// The registries are constant after the package's initialization.
var (
	// headerRulesByLength is indexed by the length of the name, which is cheaper than its hash.
	headerRulesByLength [64][]namedHeaderRule
	parameterChecks     = map[string]parameterCheck{}
)

// registerFeature panics if another feature has the same route, header or parameter check.
func registerFeature(added feature) {
	for _, operation := range added.operations {
		registerOperation(operation)
	}
	for _, rule := range added.headers {
		for _, name := range rule.names {
			if findHeaderRule(name) != nil {
				panic(fmt.Sprintf("the header %s has two rules", name))
			}
			headerRulesByLength[len(name)] = append(headerRulesByLength[len(name)], namedHeaderRule{name, &rule})
		}
	}
	for name, check := range added.parameterChecks {
		if parameterChecks[name] != nil {
			panic(fmt.Sprintf("the query parameter %s has two checks", name))
		}
		parameterChecks[name] = check
	}
	for code, status := range added.statusByCode {
		statusByCode[code] = status
	}
}

func findHeaderRule(name string) *headerRule {
	if len(name) < len(headerRulesByLength) {
		for _, candidate := range headerRulesByLength[len(name)] {
			if candidate.name == name {
				return candidate.headerRule
			}
		}
	}
	return nil
}

// allowOperations returns a headerRule.isAllowed for the operations with these names.
func allowOperations(names ...string) func(*operation) bool {
	return func(candidate *operation) bool { return slices.Contains(names, candidate.name) }
}

// checkOneOf returns a headerRule.check for a header that has only these values in S3.
func checkOneOf(values []string) func(*operation, string, string) error {
	return func(_ *operation, name, value string) error {
		if value != "" && !slices.Contains(values, value) {
			return object.NewArgumentError(name, value, "%s is %q; expected one of %v.", name, value, values)
		}
		return nil
	}
}

// checkHeaders refuses each header that asks for a feature that is not built, and each malformed value. It also joins the lines
// of a repeated header, as the signature does: whoever holds a signed request can split a value at any comma.
func (c *call) checkHeaders() error {
	err := c.checkHeaderLines()
	if !hasRepeatedName(c.request.Headers) {
		return err
	}
	var joined []sigv4.Field
	for _, header := range c.request.Headers {
		index := slices.IndexFunc(joined, func(earlier sigv4.Field) bool { return earlier.Name == header.Name })
		if index < 0 {
			joined = append(joined, header)
		} else {
			joined[index].Value += "," + header.Value
		}
	}
	c.request.Headers = joined
	return cmp.Or(err, c.checkHeaderLines())
}

func hasRepeatedName(headers []sigv4.Field) bool {
	for index := range headers {
		if _, isRepeated := sigv4.FindField(headers[:index], headers[index].Name); isRepeated {
			return true
		}
	}
	return false
}

func (c *call) checkHeaderLines() error {
	for _, header := range c.request.Headers {
		rule := findHeaderRule(header.Name)
		if rule != nil && rule.check != nil {
			if err := rule.check(c.operation, header.Name, header.Value); err != nil {
				return err
			}
		}
		switch {
		case header.Value == "":
		case rule == nil && strings.HasPrefix(header.Name, amazonPrefix) && !strings.HasPrefix(header.Name, metadataPrefix),
			rule != nil && rule.isAllowed != nil && !rule.isAllowed(c.operation):
			return newNotImplementedError("The header %s in %s", header.Name, c.operation.name).WithField("Header", header.Name)
		case rule != nil && rule.values != nil && !slices.Contains(rule.values, header.Value):
			// A value can be an encryption key, so only headers with listed values show it.
			return newNotImplementedError("The value %q of the header %s", header.Value, header.Name).WithField("Header", header.Name)
		}
	}
	return nil
}
