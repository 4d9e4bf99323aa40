package s3

import (
	"encoding/xml"
	"net/http"

	"github.com/tyto-store/tyto/internal/cors"
	"github.com/tyto-store/tyto/internal/object"
)

// maxCORSEntries allows each rule 30 elements.
const maxCORSEntries = cors.MaxRuleCount * 30 / maxElementsPerEntry

func init() {
	const putAction = "s3:PutBucketCORS"
	registerFeature(feature{
		operations: []*operation{
			{name: "GetBucketCors", action: "s3:GetBucketCORS", resource: resourceBucket, method: "GET", selector: "cors", handle: (*call).getCORS},
			{name: "PutBucketCors", action: putAction, resource: resourceBucket, method: "PUT", selector: "cors", handle: (*call).putCORS},
			{name: "DeleteBucketCors", action: putAction, resource: resourceBucket, method: "DELETE", selector: "cors", handle: (*call).deleteCORS},
		},
		statusByCode: map[string]int{"NoSuchCORSConfiguration": http.StatusNotFound},
	})
}

func (c *call) getCORS() error {
	bucket, err := c.objects.GetBucket(c.ctx, c.bucket)
	if err != nil {
		return err
	} else if len(bucket.CORS) == 0 {
		return newAbsenceError("NoSuchCORSConfiguration", "CORS configuration")
	}
	var configuration cors.Configuration
	if err := configuration.UnmarshalVTUnsafe(bucket.CORS); err != nil {
		return err
	}
	const root = "CORSConfiguration"
	result := c.startResult(root)
	for _, rule := range configuration.Rules {
		result = result.open("CORSRule").optionalText("ID", rule.Id).textList("AllowedOrigin", rule.AllowedOrigins).textList("AllowedMethod", rule.AllowedMethods)
		result = result.textList("AllowedHeader", rule.AllowedHeaders).textList("ExposeHeader", rule.ExposeHeaders)
		if rule.MaxAgeSeconds != nil {
			result = result.integer("MaxAgeSeconds", int64(*rule.MaxAgeSeconds))
		}
		result = result.close("CORSRule")
	}
	return c.respondResult(root, result)
}

func (d document) textList(name string, values []string) document {
	for _, value := range values {
		d = d.text(name, value)
	}
	return d
}

func (c *call) putCORS() error {
	var request struct {
		knownContentOnly
		XMLName xml.Name `xml:"CORSConfiguration"`
		Rules   []struct {
			knownContentOnly
			ID                                                        leafElement[string]
			AllowedOrigin, AllowedMethod, AllowedHeader, ExposeHeader []leafElement[string]
			MaxAgeSeconds                                             leafElement[int32]
		} `xml:"CORSRule"`
	}
	if err := c.decodeDocument(maxSmallDocumentSize, maxCORSEntries, &request); err != nil {
		return err
	}
	var configuration cors.Configuration
	for _, element := range request.Rules {
		rule := &cors.Rule{
			Id: element.ID.value, AllowedOrigins: listValues(element.AllowedOrigin), AllowedMethods: listValues(element.AllowedMethod),
			AllowedHeaders: listValues(element.AllowedHeader), ExposeHeaders: listValues(element.ExposeHeader),
		}
		if element.MaxAgeSeconds.isPresent {
			rule.MaxAgeSeconds = &element.MaxAgeSeconds.value
		}
		configuration.Rules = append(configuration.Rules, rule)
	}
	if err := configuration.Validate(); err != nil {
		return newError("InvalidRequest", "The CORS configuration is not valid: %v.", err)
	}
	encoded, err := configuration.MarshalVT()
	if err != nil {
		return err
	}
	return c.updateSettings(http.StatusOK, func(settings *object.BucketSettings) { settings.CORS = encoded })
}

func listValues(elements []leafElement[string]) (values []string) {
	for _, element := range elements {
		values = append(values, element.value)
	}
	return values
}

func (c *call) deleteCORS() error {
	return c.updateSettings(http.StatusNoContent, func(settings *object.BucketSettings) { settings.CORS = nil })
}
