package access

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A bucket policy is validated only when it is stored. A stored one that fails these checks keeps its meaning.
// See journal/decisions/policy-validation.md.

// maxKeySize is the limit of package object, which imports this one.
const maxKeySize = 1024

// unlistedCharacter is not UTF-8, so only a wildcard of a policy matches it.
const unlistedCharacter = "\xff"

// ValidateBucketPolicy is ParseBucketPolicy that also refuses each part of a statement that no request can match.
func ValidateBucketPolicy(text []byte, bucket string) (*Policy, error) {
	return (&parser{bucket: bucket, isValidating: true}).parsePolicy(text)
}

// statementText has the elements of a statement whose parsed form does not show a mistake.
type statementText struct {
	principals []string
	actions    []actionSelector
	resources  []string
	conditions []conditionText
}

// actionSelector is one name of Action, or the whole of NotAction.
type actionSelector struct {
	name    string
	actions actionSet
}

func (p *parser) validateStatement(parsed *statement) error {
	if err := validatePrincipals(parsed, p.text.principals); err != nil {
		return err
	}
	if err := p.validateResources(parsed); err != nil {
		return err
	}
	requirements, err := validateConditions(parsed, p.text.conditions)
	if err != nil {
		return err
	}
	if parsed.isDeny && parsed.actions == (actionSet{}) {
		return errors.New("the Deny covers no action of S3")
	}
	coversBucket, coversObjects := parsed.findResourceTypes(p.bucket)
	for _, selector := range p.text.actions {
		actions := slices.DeleteFunc(selector.actions.listActions(), func(action Action) bool {
			return action.isOnAccount() || action.isOnObject() && !coversObjects || !action.isOnObject() && !coversBucket
		})
		if len(actions) == 0 {
			return fmt.Errorf("%s applies to no resource of the statement; an action on objects needs arn:aws:s3:::%s/KEY, "+
				"and one on the bucket arn:aws:s3:::%[2]s", selector.name, p.bucket)
		}
		for _, key := range requirements {
			actions = slices.DeleteFunc(actions, func(action Action) bool { return !action.mayHaveKey(key) })
			if len(actions) == 0 {
				return fmt.Errorf("the Deny needs the condition key %s, which no request for %s has", key, selector.name)
			}
		}
	}
	return nil
}

func validatePrincipals(parsed *statement, names []string) error {
	if parsed.excludesKeys && parsed.keyIDs == nil {
		return errors.New("NotPrincipal is *, which excludes every request")
	}
	for index, id := range parsed.keyIDs {
		if name := names[index]; name != id && name != FormatKeyARN(id) {
			return fmt.Errorf("the principal %q is in another account; expected %s", name, FormatKeyARN(id))
		}
	}
	return nil
}

func (p *parser) validateResources(parsed *statement) error {
	if !parsed.isDeny || parsed.excludesResources {
		return nil
	}
	for index, resource := range parsed.resources {
		if !resource.matches(p.bucket) && !resource.mayMatchObjectIn(p.bucket) {
			return fmt.Errorf("the resource %q is neither the bucket nor a key of it", p.text.resources[index])
		}
	}
	return nil
}

// findResourceTypes reports whether s can match the bucket itself, and any object in it.
func (s *statement) findResourceTypes(bucket string) (coversBucket, coversObjects bool) {
	coversBucket = s.matchesResource(bucket)
	if s.excludesResources {
		// Only a pattern that matches every key matches two lengths of a character that it cannot name.
		return coversBucket, !slices.ContainsFunc(s.resources, func(resource pattern) bool {
			return resource.matches(bucket+"/"+unlistedCharacter) && resource.matches(bucket+"/"+unlistedCharacter+unlistedCharacter)
		})
	}
	return coversBucket, slices.ContainsFunc(s.resources, func(resource pattern) bool { return resource.mayMatchObjectIn(bucket) })
}

func (p pattern) mayMatchObjectIn(bucket string) bool {
	return len(p.instantiate("", "?")) <= len(bucket)+1+maxKeySize && p.mayMatchAfter(bucket+"/", func(rune) bool { return true })
}

// instantiate returns a text that p matches, if anyCharacter is one character.
func (p pattern) instantiate(anyText, anyCharacter string) string {
	texts := make([]string, len(p))
	for index, literals := range p {
		texts[index] = strings.Join(literals, anyCharacter)
	}
	return strings.Join(texts, anyText)
}

// mayMatchAfter reports whether p matches some text that is prefix and one or more characters for which isAllowed holds.
func (p pattern) mayMatchAfter(prefix string, isAllowed func(rune) bool) bool {
	const anyText, anyCharacter = -1, -2
	var tokens []rune
	for _, literals := range p {
		for _, literal := range literals {
			tokens = append(append(tokens, []rune(literal)...), anyCharacter)
		}
		tokens[len(tokens)-1] = anyText
	}
	tokens = tokens[:len(tokens)-1]
	// isReached[i] means that the tokens before i can match the characters so far.
	isReached := make([]bool, len(tokens)+1)
	isReached[0] = true
	for _, character := range prefix {
		next := make([]bool, len(tokens)+1)
		for index, token := range tokens {
			if isReached[index] && token == anyText {
				isReached[index+1], next[index] = true, true
			} else if isReached[index] && (token == anyCharacter || token == character) {
				next[index+1] = true
			}
		}
		isReached = next
	}
	for index := len(tokens) - 1; index >= 0 && (tokens[index] < 0 || isAllowed(tokens[index])); index-- {
		if isReached[index] {
			return true
		}
	}
	return false
}
