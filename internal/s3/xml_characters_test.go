package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReferenceToASurrogateIsRefused(t *testing.T) {
	createDelete := func(key string) testRequest {
		return testRequest{line: "POST /lake?delete", body: "<Delete><Object><Key>" + key + "</Key></Object></Delete>"}
	}
	for _, text := range []string{"&#55357;&#56832;", "&#xD800;", "a&#x0000dfff;", "&#65;&#0055296;", "<![CDATA[&#]]>&#xD800;", "<!-- <![CDATA[ -->&#xD800;"} {
		assertRefused(t, "MalformedXML", createDelete(text),
			testRequest{line: "PUT /lake/key?tagging", body: "<Tagging><TagSet><Tag><Key>" + text + "</Key></Tag></TagSet></Tagging>"})
	}
	server := startServer(t, Config{Objects: &recordingStore{}})
	for text, expectedKey := range map[string]string{
		"&#128512;&#xD7FF;&#xE000;":      "\U0001f600\ud7ff\ue000",
		"&#xFFFD;\ufffd":                 "\ufffd\ufffd",
		"55357;&amp;#55357;":             "55357;&amp;#55357;",
		"a<![CDATA[&#55357;]]>":          "a&amp;#55357;",
		"a<!--&#55357;--><?b &#55357;?>": "a",
	} {
		actual := server.send(createDelete(text))
		require.Equal(t, http.StatusOK, actual.status, text)
		require.Contains(t, actual.body, "<Deleted><Key>"+expectedKey+"</Key>")
	}
}
