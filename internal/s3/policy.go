package s3

import "net/http"

var errNoBucketPolicy = newAbsenceError("NoSuchBucketPolicy", "policy")

func init() {
	registerFeature(feature{
		operations: listProbeOperations(resourceBucket,
			probe{name: "GetBucketPolicy", action: "s3:GetBucketPolicy", selector: "policy", absenceErr: errNoBucketPolicy},
			probe{name: "GetBucketPolicyStatus", action: "s3:GetBucketPolicyStatus", selector: "policyStatus", absenceErr: errNoBucketPolicy},
			probe{name: "GetPublicAccessBlock", action: "s3:GetBucketPublicAccessBlock", selector: "publicAccessBlock", absenceErr: newAbsenceError("NoSuchPublicAccessBlockConfiguration", "public access block")},
		),
		statusByCode: map[string]int{
			"NoSuchBucketPolicy":                   http.StatusNotFound,
			"NoSuchPublicAccessBlockConfiguration": http.StatusNotFound,
		},
	})
}
