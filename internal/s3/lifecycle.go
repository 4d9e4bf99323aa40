package s3

import "net/http"

func init() {
	registerFeature(feature{
		operations: listProbeOperations(resourceBucket,
			probe{name: "GetBucketLifecycleConfiguration", action: "s3:GetLifecycleConfiguration", selector: "lifecycle", absenceErr: newAbsenceError("NoSuchLifecycleConfiguration", "lifecycle configuration")},
		),
		statusByCode: map[string]int{
			"NoSuchLifecycleConfiguration": http.StatusNotFound,
		},
	})
}
