package s3

import "net/http"

func init() {
	registerFeature(feature{
		operations: listProbeOperations(resourceBucket,
			probe{name: "GetBucketCors", action: "s3:GetBucketCORS", selector: "cors", absenceErr: newAbsenceError("NoSuchCORSConfiguration", "CORS configuration")},
		),
		statusByCode: map[string]int{
			"NoSuchCORSConfiguration": http.StatusNotFound,
		},
	})
}

// servePreflight answers an OPTIONS request, which has no signature.
func (c *call) servePreflight() error { return newError("BadRequest", "CORS is not enabled.") }
