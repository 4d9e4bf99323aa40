package s3

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// modelPath describes its own format.
const modelPath = "testdata/api_model.txt"

// readModel returns the marker of each TYPE.FIELD, which is "" for a supported one.
func readModel(t *testing.T) map[string]string {
	text, err := os.ReadFile(modelPath)
	require.NoError(t, err)
	markers := map[string]string{}
	for line := range strings.Lines(string(text)) {
		line, _, _ = strings.Cut(line, "#")
		typeName, fields, _ := strings.Cut(line, ":")
		for field := range strings.FieldsSeq(fields) {
			name := strings.TrimLeft(field, "!~-")
			markers[typeName+"."+name] = strings.TrimSuffix(field, name)
		}
	}
	return markers
}

// listSDKOperations returns the client's method for each operation of the model.
func listSDKOperations() map[string]reflect.Method {
	methods := map[string]reflect.Method{}
	for method := range reflect.TypeFor[*sdk.Client]().Methods() {
		if method.Type.NumOut() == 2 {
			methods[method.Name] = method
		}
	}
	return methods
}

// addFields descends only into the fields without a marker.
func addFields(names map[string]bool, markers map[string]string, parent reflect.Type) {
	for parent.Kind() == reflect.Pointer || parent.Kind() == reflect.Slice {
		parent = parent.Elem()
	}
	if parent.Kind() != reflect.Struct || parent == reflect.TypeFor[time.Time]() {
		return
	}
	for field := range parent.Fields() {
		if name := parent.Name() + "." + field.Name; field.IsExported() && field.Name != "ResultMetadata" && !names[name] {
			if names[name] = true; markers[name] == "" {
				addFields(names, markers, field.Type)
			}
		}
	}
}

func TestEveryFieldOfTheAPIModelIsClassified(t *testing.T) {
	markers, names := readModel(t), map[string]bool{}
	for name, method := range listSDKOperations() {
		if !slices.ContainsFunc(operations, func(candidate *operation) bool { return candidate.name == name }) {
			names["Client."+name] = true
			continue
		}
		addFields(names, markers, method.Type.In(2))
		addFields(names, markers, method.Type.Out(0))
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if _, isClassified := markers[name]; !isClassified {
			t.Errorf("%s is not classified in %s", name, modelPath)
		}
	}
	for name := range markers {
		assert.True(t, names[name], "%s in %s is not in the model", name, modelPath)
	}
}

// sampleTexts replaces the samples of setSample that would be invalid or ask for something that is not built.
var sampleTexts = map[string]string{"Bucket": "lake", "CopySource": "lake/source", "GrantFullControl": "id=" + ownerID, "BucketNamespace": "global"}

// setSample gives a field of an input a value. That of an enumeration is its first.
func setSample(field reflect.Value, name string) {
	if values := field.MethodByName("Values"); values.IsValid() && sampleTexts[name] == "" {
		field.Set(values.Call(nil)[0].Index(0))
		return
	}
	switch field.Kind() {
	case reflect.Pointer:
		field.Set(reflect.New(field.Type().Elem()))
		setSample(field.Elem(), name)
	case reflect.Slice:
		field.Set(reflect.MakeSlice(field.Type(), 1, 1))
		setSample(field.Index(0), name)
	case reflect.String:
		field.SetString(cmp.Or(sampleTexts[name], "text"))
	case reflect.Bool:
		field.SetBool(true)
	case reflect.Int32, reflect.Int64:
		field.SetInt(1)
	default:
	}
}

// callWithSamples sends one request to s, whatever host the SDK derives. It sets the fields that name the target, and extraFields.
// It returns the status of a failure, or 0.
func (s *testServer) callWithSamples(method reflect.Method, extraFields ...string) (status int) {
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return s.connect(), nil }}
	defer transport.CloseIdleConnections()
	client := sdk.New(sdk.Options{
		BaseEndpoint: new("http://s3.test"), Region: DefaultRegion, UsePathStyle: true, HTTPClient: &http.Client{Transport: transport},
		Credentials: credentials.NewStaticCredentialsProvider(unrestrictedKey.Id, unrestrictedKey.Secret, ""), Retryer: aws.NopRetryer{},
		APIOptions: []func(*middleware.Stack) error{func(stack *middleware.Stack) error {
			_, _ = stack.Initialize.Remove("OperationInputValidation") // An operation without required fields has none.
			return nil
		}},
	})
	input := reflect.New(method.Type.In(2).Elem())
	for _, name := range append(extraFields, "Bucket", "Key", "UploadId", "CopySource") {
		if field := input.Elem().FieldByName(name); field.IsValid() {
			setSample(field, name)
		}
	}
	if slices.Contains(extraFields, "SSEKMSKeyId") {
		input.Elem().FieldByName("ServerSideEncryption").SetString("aws:kms")
	}
	err, _ := reflect.TypeAssert[error](method.Func.Call([]reflect.Value{reflect.ValueOf(client), reflect.ValueOf(s.t.Context()), input})[1])
	if err == nil {
		return 0
	}
	response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	require.True(s.t, hasResponse && response.HTTPStatusCode() != 0, "%s with %v: %v", method.Name, extraFields, err)
	return response.HTTPStatusCode()
}

// Each field is sent alone, so many of these requests are invalid. Only the refused ones may get 501.
func TestInputFieldsAreRefusedAsClassified(t *testing.T) {
	t.Parallel()
	server, markers := startServer(t, Config{Objects: &recordingStore{}}), readModel(t)
	for name, method := range listSDKOperations() {
		inputType := method.Type.In(2).Elem()
		for field := range inputType.Fields() {
			marker, isClassified := markers[inputType.Name()+"."+field.Name]
			// The SDK derives ContentLength from the body. A document is not a single value, and has its own tests.
			isDocument := field.Type.Kind() == reflect.Pointer && strings.HasSuffix(field.Type.Elem().PkgPath(), "/types")
			if isClassified && !isDocument && field.Name != "ContentLength" {
				status := server.callWithSamples(method, field.Name)
				assert.Equal(t, marker == "!", status == http.StatusNotImplemented, "%s with %s gets %d", name, field.Name, status)
			}
		}
	}
}

func TestOtherOperationsOfTheAPIModelAreRefused(t *testing.T) {
	t.Parallel()
	store := &recordingStore{}
	server, markers := startServer(t, Config{Objects: store}), readModel(t)
	for name, method := range listSDKOperations() {
		if markers["Client."+name] == "!" {
			assert.Equal(t, http.StatusNotImplemented, server.callWithSamples(method, "AnnotationName", "PartNumber", "RequestRoute", "MaxDirectoryBuckets"), name)
			assert.Empty(t, store.takeCalls(), name)
		}
	}
}
