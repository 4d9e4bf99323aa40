package s3api_test

import (
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// expectErrorFields sends request, and returns the elements of its error after checking each "Name=value" in expected.
func (f *fixture) expectErrorFields(request *http.Request, body, expected string) map[string]string {
	response := f.send(request, body)
	var document struct {
		Elements []struct {
			XMLName xml.Name
			Value   string `xml:",chardata"`
		} `xml:",any"`
	}
	require.NoError(f.t, xml.Unmarshal([]byte(response.body), &document), "%s: %s", expected, response.body)
	actual := map[string]string{}
	for _, element := range document.Elements {
		require.NotContains(f.t, actual, element.XMLName.Local, response.body)
		actual[element.XMLName.Local] = element.Value
	}
	for field := range strings.FieldsSeq(expected) {
		name, value, _ := strings.Cut(field, "=")
		require.Equal(f.t, value, actual[name], "%s in %s", name, response.body)
	}
	require.NotEmpty(f.t, actual["HostId"])
	return actual
}

func checkErrorFields(f *fixture) {
	f.put("empty", nil)
	upload := f.uploadParts("upload", "", "", []byte("first"), []byte("second"))
	uploadTarget, etag := "/upload?uploadId="+*upload.UploadId, strings.Trim(*upload.MultipartUpload.Parts[0].ETag, `"`)
	listParts := func(firstNumber, secondNumber int) string {
		const part = "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>"
		return fmt.Sprintf("<CompleteMultipartUpload>"+part+part+"</CompleteMultipartUpload>", firstNumber, etag, secondNumber, *upload.MultipartUpload.Parts[1].ETag)
	}
	source := "x-amz-copy-source: " + *f.bucket
	const wrongMD5, oldDate = "AAAAAAAAAAAAAAAAAAAAAA==", "Sat, 29 Oct 1994 19:43:31 GMT"
	wrongSHA256 := strings.Repeat("0", 64)
	for _, test := range []struct {
		method, target string
		headers        []string
		body, expected string
	}{
		{"GET", "/empty", []string{"range: bytes=0-99"}, "", "Code=InvalidRange ActualObjectSize=0 RangeRequested=bytes=0-99"},
		{"PUT", uploadTarget + "&partNumber=3", []string{source + "/empty", "x-amz-copy-source-range: bytes=0-9"}, "", "Code=InvalidRange ActualObjectSize=0 RangeRequested=bytes=0-9"},
		{"GET", "/empty?partNumber=2", nil, "", "Code=InvalidPart PartNumberRequested=2 ActualPartCount=1"},
		{"GET", "/absent%01", nil, "", "Code=NoSuchKey Key=absent?"},
		{"PUT", "/copy", []string{source + "/absent"}, "", "Code=NoSuchKey Key=absent"},
		{"PUT", "/copy", []string{"x-amz-copy-source: absent/key"}, "", "Code=NoSuchBucket BucketName=absent"},
		{"GET", "/empty", []string{"if-match: other"}, "", "Code=PreconditionFailed Condition=If-Match"},
		{"GET", "/empty", []string{"if-unmodified-since: " + oldDate}, "", "Condition=If-Unmodified-Since"},
		{"PUT", "/empty", []string{"if-none-match: *"}, "", "Condition=If-None-Match"},
		{"DELETE", "/empty", []string{"if-match: other"}, "", "Condition=If-Match"},
		{"PUT", "/copy", []string{source + "/empty", "x-amz-copy-source-if-none-match: *"}, "", "Condition=x-amz-copy-source-If-None-Match"},
		{"GET", "/upload?uploadId=absent", nil, "", "Code=NoSuchUpload UploadId=absent"},
		{"POST", uploadTarget, nil, listParts(1, 2), "Code=EntityTooSmall ProposedSize=5 MinSizeAllowed=5242880 PartNumber=1 ETag=" + etag},
		{"POST", uploadTarget, nil, listParts(2, 3), "Code=InvalidPart PartNumber=2 ETag=" + etag + " UploadId=" + *upload.UploadId},
		{"POST", uploadTarget, nil, listParts(2, 1), "Code=InvalidPartOrder UploadId=" + *upload.UploadId},
		{"GET", "?max-keys=many", nil, "", "Code=InvalidArgument ArgumentName=max-keys ArgumentValue=many"},
		{"PUT", "/" + strings.Repeat("k", 1025), nil, "", "Code=KeyTooLongError Size=1025 MaxSizeAllowed=1024"},
		{"PUT", "/key", []string{"x-amz-meta-a: " + strings.Repeat("v", 2048)}, "", "Code=MetadataTooLarge Size=2049 MaxSizeAllowed=2048"},
		{"PUT", "/key", []string{"content-md5: short"}, "", "Code=InvalidDigest Content-MD5=short"},
		{"PUT", "/key", []string{"content-md5: " + wrongMD5}, "", "Code=BadDigest CalculatedDigest=1B2M2Y8AsgTpgAmY7PhCfg== ExpectedDigest=" + wrongMD5},
		{"PUT", "/key", []string{"x-amz-content-sha256: " + wrongSHA256}, "", fmt.Sprintf("ClientComputedContentSHA256=%s S3ComputedContentSHA256=%x", wrongSHA256, sha256.Sum256(nil))},
		{"PUT", "/key", []string{"x-amz-tagging: a=1&a=2"}, "", "Code=InvalidTag TagKey=a"},
		{"PUT", "/key", []string{"x-amz-acl: public-read"}, "", "Code=NotImplemented Header=x-amz-acl"},
		{"PATCH", "/key", nil, "", "Code=MethodNotAllowed Method=PATCH ResourceType=OBJECT"},
	} {
		f.expectErrorFields(f.signRequest(test.method, test.target, time.Now(), test.headers...), test.body, test.expected)
	}
}

func checkSignatureErrorFields(f *fixture) {
	skewed := f.signRequest(http.MethodGet, "/key", time.Date(2020, time.January, 2, 3, 4, 5, 0, time.UTC))
	actual := f.expectErrorFields(skewed, "", "Code=RequestTimeTooSkewed RequestTime=20200102T030405Z MaxAllowedSkewMilliseconds=900000")
	serverTime, err := time.Parse(time.RFC3339, actual["ServerTime"])
	require.NoError(f.t, err)

	request := f.signRequest(http.MethodGet, "/key", serverTime)
	request.URL.Path += "2"
	actual = f.expectErrorFields(request, "", "Code=SignatureDoesNotMatch AWSAccessKeyId="+f.getCredentials().AccessKeyID)
	require.Regexp(f.t, "Signature="+actual["SignatureProvided"]+"$", request.Header.Get("Authorization"))
	require.Regexp(f.t, "^GET\n/"+*f.bucket+"/key2\n", actual["CanonicalRequest"])
	require.Regexp(f.t, fmt.Sprintf("^AWS4-HMAC-SHA256\n.*\n.*/s3/aws4_request\n%x$", sha256.Sum256([]byte(actual["CanonicalRequest"]))), actual["StringToSign"])

	request.Header.Set("x-amz-meta-a", "unsigned")
	f.expectErrorFields(request, "", "Code=AccessDenied HeadersNotSigned=x-amz-meta-a")
}
