package s3

import "net/http"

const bypassRetentionHeader = "x-amz-bypass-governance-retention"

var errNoObjectLock = newAbsenceError("InvalidRequest", "object lock configuration")

func init() {
	registerFeature(feature{
		operations: append(
			listProbeOperations(resourceObject,
				probe{
					name: "GetObjectLegalHold", action: "s3:GetObjectLegalHold", selector: "legal-hold", absenceErr: errNoObjectLock,
					change: change{"PutObjectLegalHold", "PUT", "s3:PutObjectLegalHold"},
				},
				probe{
					name: "GetObjectRetention", action: "s3:GetObjectRetention", selector: "retention", absenceErr: errNoObjectLock,
					change: change{"PutObjectRetention", "PUT", "s3:PutObjectRetention"},
				},
			),
			listProbeOperations(resourceBucket,
				probe{name: "GetObjectLockConfiguration", action: "s3:GetBucketObjectLockConfiguration", selector: "object-lock", absenceErr: newAbsenceError("ObjectLockConfigurationNotFoundError", "object lock configuration")},
			)...),
		headers: []headerRule{
			{names: []string{"x-amz-bucket-object-lock-enabled"}, values: []string{"false", "False"}},
			{names: []string{bypassRetentionHeader}},
		},
		statusByCode: map[string]int{
			"ObjectLockConfigurationNotFoundError": http.StatusNotFound,
		},
	})
}
