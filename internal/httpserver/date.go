package httpserver

import "time"

// AppendDate appends t in the layout of http.TimeFormat, several times faster than time.AppendFormat.
func AppendDate(buffer []byte, t time.Time) []byte {
	t = t.UTC()
	year, month, day := t.Date()
	hour, minute, second := t.Clock()
	buffer = append(append(buffer, t.Weekday().String()[:3]...), ',', ' ')
	buffer = append(append(appendTwoDigits(buffer, day), ' '), month.String()[:3]...)
	buffer = appendTwoDigits(appendTwoDigits(append(buffer, ' '), year/100), year%100)
	buffer = appendTwoDigits(append(buffer, ' '), hour)
	buffer = appendTwoDigits(append(buffer, ':'), minute)
	buffer = appendTwoDigits(append(buffer, ':'), second)
	return append(buffer, " GMT"...)
}

func appendTwoDigits(buffer []byte, value int) []byte {
	return append(buffer, byte('0'+value/10), byte('0'+value%10))
}
