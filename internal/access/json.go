package access

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// decodeJSON returns a tree of map[string]any, []any and string, which also stands for numbers and booleans. Unlike
// json.Unmarshal, it refuses null and a repeated member, whose last value would silently replace the others.
func decodeJSON(text []byte) (any, error) {
	if !utf8.Valid(text) || !json.Valid(text) {
		return nil, errors.New("the policy is not valid JSON in UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return decodeValue(decoder)
}

func decodeValue(decoder *json.Decoder) (any, error) {
	token, err := decoder.Token()
	if err != nil {
		return nil, err
	}
	switch token {
	case nil:
		return nil, errors.New("the policy has the value null")
	case json.Delim('['):
		return decodeList(decoder)
	case json.Delim('{'):
		return decodeMembers(decoder)
	}
	return fmt.Sprint(token), nil
}

func decodeList(decoder *json.Decoder) (any, error) {
	list := []any{}
	for decoder.More() {
		element, err := decodeValue(decoder)
		if err != nil {
			return nil, err
		}
		list = append(list, element)
	}
	_, err := decoder.Token()
	return list, err
}

func decodeMembers(decoder *json.Decoder) (any, error) {
	members := map[string]any{}
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return nil, err
		}
		name := fmt.Sprint(token)
		if members[name] != nil {
			return nil, fmt.Errorf("the member %q is repeated", name)
		}
		if members[name], err = decodeValue(decoder); err != nil {
			return nil, err
		}
	}
	_, err := decoder.Token()
	return members, err
}

// getMembers returns value as an object. Unless allowedNames is empty, it refuses any other member.
func getMembers(value any, description string, allowedNames ...string) (map[string]any, error) {
	members, isObject := value.(map[string]any)
	if !isObject {
		return nil, fmt.Errorf("%s is not a JSON object", description)
	}
	for name := range members {
		if len(allowedNames) > 0 && !slices.Contains(allowedNames, name) {
			return nil, fmt.Errorf("%s has the member %q; expected only %s", description, name, strings.Join(allowedNames, ", "))
		}
	}
	return members, nil
}

// getList treats a single value as a list of one.
func getList(value any) []any {
	if list, isList := value.([]any); isList || value == nil {
		return list
	}
	return []any{value}
}

func getStrings(value any, description string) (texts []string, err error) {
	list := getList(value)
	for _, element := range list {
		if text, isText := element.(string); isText {
			texts = append(texts, text)
		}
	}
	if len(texts) == 0 || len(texts) < len(list) {
		return nil, fmt.Errorf("%s is neither a string nor a list of at least one string", description)
	}
	return texts, nil
}
