package s3

const ownerACL = ownerElement + `<AccessControlList><Grant><Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser">` +
	ownerFields + "</Grantee><Permission>FULL_CONTROL</Permission></Grant></AccessControlList>"

func init() {
	registerFeature(feature{
		operations: append(
			listProbeOperations(resourceObject, probe{name: "GetObjectAcl", selector: "acl", root: "AccessControlPolicy", content: ownerACL}),
			listProbeOperations(resourceBucket,
				probe{name: "GetBucketAcl", selector: "acl", root: "AccessControlPolicy", content: ownerACL},
				probe{name: "GetBucketOwnershipControls", selector: "ownershipControls", root: "OwnershipControls", content: "<Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule>"},
			)...),
		// All buckets and objects have one owner, so these values ask for what the store does anyway.
		headers: []headerRule{
			{names: []string{"x-amz-acl"}, values: []string{"private", "bucket-owner-read", "bucket-owner-full-control"}},
			{names: []string{"x-amz-object-ownership"}, values: []string{"BucketOwnerEnforced", "BucketOwnerPreferred", "ObjectWriter"}},
			{names: []string{expectedOwnerHeader}},
			{names: []string{expectedSourceOwnerHeader}, isAllowed: hasCopySource},
		},
	})
}
