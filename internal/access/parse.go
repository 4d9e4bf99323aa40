package access

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const (
	// MaxPolicySize is S3's limit for a bucket policy.
	MaxPolicySize = 20 << 10
	// maxSingleWildcards bounds the time of an evaluation.
	maxSingleWildcards = 64
	// AccountID is the account of every access key.
	AccountID = "000000000000"
)

var (
	s3ResourcePattern  = regexp.MustCompile(`(?s)^arn:(?:aws[a-z-]*|\*):s3:\*?:\*?:(.+)$`)
	kmsResourcePattern = regexp.MustCompile(`^arn:[^:]+:kms:`)
	principalPattern   = regexp.MustCompile(`^(?:arn:aws[a-z-]*:iam::[^:]*:user/)?(` + keyIDSyntax + `)$`)
)

// FormatKeyARN returns the name of an access key as a Principal of a policy.
func FormatKeyARN(id string) string { return "arn:aws:iam::" + AccountID + ":user/" + id }

// parser accepts only what Tyto evaluates as written. The exception is the actions of KMS, which no request needs.
type parser struct {
	// bucket is empty for a session policy.
	bucket              string
	singleWildcardCount int
	isValidating        bool
	// text is that of the statement that is being parsed.
	text statementText
}

// ParseSessionPolicy parses a policy that restricts temporary credentials.
func ParseSessionPolicy(text []byte) (*Policy, error) { return new(parser).parsePolicy(text) }

// ParseBucketPolicy parses the policy of bucket, in which each statement has a principal.
func ParseBucketPolicy(text []byte, bucket string) (*Policy, error) {
	return (&parser{bucket: bucket}).parsePolicy(text)
}

func (p *parser) parsePolicy(text []byte) (*Policy, error) {
	if len(text) > MaxPolicySize {
		return nil, fmt.Errorf("the policy has %d bytes; expected at most %d", len(text), MaxPolicySize)
	}
	root, err := decodeJSON(text)
	if err != nil {
		return nil, err
	}
	members, err := getMembers(root, "the policy", "Version", "Id", "Statement")
	if err != nil {
		return nil, err
	}
	if version, isSet := members["Version"]; isSet && version != "2012-10-17" && version != "2008-10-17" {
		return nil, fmt.Errorf("the Version is %v; expected 2012-10-17", version)
	}
	entries := getList(members["Statement"])
	if len(entries) == 0 {
		return nil, errors.New("the policy has no Statement")
	}
	policy := &Policy{statements: make([]statement, len(entries))}
	for index, entry := range entries {
		p.text = statementText{}
		err := p.parseStatement(entry, &policy.statements[index])
		if err == nil && p.isValidating {
			err = p.validateStatement(&policy.statements[index])
		}
		if err != nil {
			return nil, fmt.Errorf("statement %d: %w", index+1, err)
		}
	}
	return policy, nil
}

func (p *parser) parseStatement(entry any, parsed *statement) error {
	members, err := getMembers(entry, "the statement", "Sid", "Effect", "Principal", "NotPrincipal", "Action", "NotAction", "Resource", "NotResource", "Condition")
	if err != nil {
		return err
	}
	if parsed.isDeny = members["Effect"] == "Deny"; !parsed.isDeny && members["Effect"] != "Allow" {
		return fmt.Errorf("the Effect is %v; expected Allow or Deny", members["Effect"])
	}
	if err := p.parsePrincipal(members, parsed); err != nil {
		return err
	}
	if err := p.parseActions(members, parsed); err != nil || parsed.actions == (actionSet{}) {
		return err
	}
	if err := p.parseResources(members, parsed); err != nil {
		return err
	}
	if conditions, isSet := members["Condition"]; isSet {
		return p.parseConditions(conditions, parsed)
	}
	return nil
}

// selectMember returns the member called name or the one called "Not"+name, of which a statement has exactly one.
func selectMember(members map[string]any, name string) (value any, isNegated bool, err error) {
	value, isSet := members[name]
	negated, isNegated := members["Not"+name]
	if isSet == isNegated {
		return nil, false, fmt.Errorf("expected either %s or Not%[1]s", name)
	}
	if isNegated {
		return negated, true, nil
	}
	return value, false, nil
}

func selectStrings(members map[string]any, name string) (values []string, isNegated bool, err error) {
	value, isNegated, err := selectMember(members, name)
	if err != nil {
		return nil, false, err
	}
	values, err = getStrings(value, name)
	return values, isNegated, err
}

func (p *parser) parsePrincipal(members map[string]any, parsed *statement) error {
	if p.bucket == "" && members["Principal"] == nil && members["NotPrincipal"] == nil {
		return nil
	}
	value, isNegated, err := selectMember(members, "Principal")
	if err != nil {
		return err
	}
	if parsed.excludesKeys = isNegated; isNegated && !parsed.isDeny {
		return errors.New("NotPrincipal needs the Effect Deny")
	}
	if value == "*" {
		return nil
	}
	kinds, err := getMembers(value, "Principal", "AWS")
	if err != nil {
		return err
	}
	names, err := getStrings(kinds["AWS"], "Principal.AWS")
	if err != nil || slices.Contains(names, "*") {
		return err
	}
	p.text.principals = names
	for _, name := range names {
		match := principalPattern.FindStringSubmatch(name)
		if match == nil {
			return fmt.Errorf("the principal %q is not *, an access key ID or %s", name, FormatKeyARN("ACCESS_KEY"))
		}
		parsed.keyIDs = append(parsed.keyIDs, match[1])
	}
	return nil
}

func (p *parser) parseActions(members map[string]any, parsed *statement) error {
	names, isNegated, err := selectStrings(members, "Action")
	if err != nil {
		return err
	}
	for _, name := range names {
		lowerName := strings.ToLower(name)
		if strings.HasPrefix(lowerName, "kms:") {
			continue
		}
		selector, err := p.parseWildcards(lowerName)
		if err != nil {
			return err
		}
		if !parsed.actions.addMatches(selector) {
			return fmt.Errorf("%q is not an action of S3", name)
		}
		if p.isValidating {
			p.text.actions = append(p.text.actions, actionSelector{name: fmt.Sprintf("the action %q", name)})
			p.text.actions[len(p.text.actions)-1].actions.addMatches(selector)
		}
	}
	if isNegated {
		parsed.actions.invert()
		p.text.actions = []actionSelector{{"NotAction", parsed.actions}}
	}
	return nil
}

func (p *parser) parseResources(members map[string]any, parsed *statement) error {
	names, isNegated, err := selectStrings(members, "Resource")
	if err != nil {
		return err
	}
	parsed.excludesResources = isNegated
	for _, name := range names {
		path := name
		if match := s3ResourcePattern.FindStringSubmatch(name); match != nil {
			path = match[1]
		} else if kmsResourcePattern.MatchString(name) {
			continue
		} else if name != "*" {
			return fmt.Errorf("the resource %q is neither * nor arn:aws:s3:::BUCKET[/KEY]", name)
		}
		resource, err := p.parseWildcards(path)
		if err != nil {
			return err
		}
		if p.bucket != "" && !mayMatchBucket(resource, p.bucket) {
			return fmt.Errorf("the resource %q is not in the bucket %q", name, p.bucket)
		}
		parsed.resources = append(parsed.resources, resource)
		p.text.resources = append(p.text.resources, name)
	}
	return nil
}

// mayMatchBucket compares the text before the first wildcard of resource.
func mayMatchBucket(resource pattern, bucket string) bool {
	literal, hasWildcard := resource[0][0], len(resource) > 1 || len(resource[0]) > 1
	return literal == bucket || strings.HasPrefix(literal, bucket+"/") || hasWildcard && strings.HasPrefix(bucket, literal)
}

func (p *parser) parseConditions(conditions any, parsed *statement) error {
	keysByOperator, err := getMembers(conditions, "Condition")
	if err != nil {
		return err
	}
	for operatorName, keys := range keysByOperator {
		valuesByKey, err := getMembers(keys, operatorName)
		if err != nil {
			return err
		}
		if len(valuesByKey) == 0 {
			return fmt.Errorf("the condition operator %q has no key", operatorName)
		}
		for key, value := range valuesByKey {
			values, err := getStrings(value, key)
			if err != nil {
				return err
			}
			added, err := p.parseCondition(operatorName, key, values)
			if err != nil {
				return err
			}
			parsed.conditions = append(parsed.conditions, added)
			parsed.testsUploadSetting = parsed.testsUploadSetting || isUploadSetting(added.key)
			p.text.conditions = append(p.text.conditions, conditionText{operatorName, values})
		}
	}
	return nil
}

func (p *parser) parseWildcards(text string) (pattern, error) {
	parsed, err := parsePattern(text, true)
	if p.singleWildcardCount += parsed.countSingleWildcards(); p.singleWildcardCount > maxSingleWildcards {
		return nil, fmt.Errorf("the policy has more than %d wildcards ?", maxSingleWildcards)
	}
	return parsed, err
}
