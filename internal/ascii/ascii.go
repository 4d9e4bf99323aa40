// Package ascii compares and normalizes protocol tokens. The functions of package strings apply Unicode
// rules, under which U+212A equals "k" and U+00A0 is white space. A proxy does not, so it would interpret
// a request differently.
package ascii

func toLowerByte(character byte) byte {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}

// EqualFold reports whether left and right differ at most in the case of ASCII letters.
func EqualFold(left, right string) bool {
	if len(left) != len(right) {
		return false
	}
	for index := range len(left) {
		if toLowerByte(left[index]) != toLowerByte(right[index]) {
			return false
		}
	}
	return true
}

// ToLower converts the ASCII letters of text to lower case. It allocates only if that changes text.
func ToLower(text string) string {
	for index := range len(text) {
		if toLowerByte(text[index]) != text[index] {
			converted := []byte(text)
			for ; index < len(text); index++ {
				converted[index] = toLowerByte(text[index])
			}
			return string(converted)
		}
	}
	return text
}

// TrimSpace removes leading and trailing spaces and horizontal tabs, which are HTTP's optional white space.
func TrimSpace(text string) string {
	for text != "" && (text[0] == ' ' || text[0] == '\t') {
		text = text[1:]
	}
	for text != "" && (text[len(text)-1] == ' ' || text[len(text)-1] == '\t') {
		text = text[:len(text)-1]
	}
	return text
}
