package access

import "strings"

// Action is the IAM name of a permission, such as "s3:GetObject". An action that IsKnown rejects is always denied.
type Action string

// The actions that are checked besides the one that an operation declares.
const (
	GetObject                  Action = "s3:GetObject"
	GetObjectAttributes        Action = "s3:GetObjectAttributes"
	DeleteObject               Action = "s3:DeleteObject"
	DeleteObjectVersion        Action = "s3:DeleteObjectVersion"
	BypassGovernanceRetention  Action = "s3:BypassGovernanceRetention"
	PutObjectACL               Action = "s3:PutObjectAcl"
	PutBucketACL               Action = "s3:PutBucketAcl"
	PutBucketOwnershipControls Action = "s3:PutBucketOwnershipControls"
	PutObject                  Action = "s3:PutObject"
	GetObjectTagging           Action = "s3:GetObjectTagging"
	PutObjectTagging           Action = "s3:PutObjectTagging"
	TagResource                Action = "s3:TagResource"
	ListBucket                 Action = "s3:ListBucket"
	ListAllMyBuckets           Action = "s3:ListAllMyBuckets"
)

// NullVersionID names the version of a key that was written without versioning.
const NullVersionID = "null"

// mode is how much a grant permits. Each includes the lower ones.
type mode uint8

const (
	modeRead mode = iota + 1
	modeReadPut
	modeReadWrite
)

// actionNamesByMode lists the actions by the lowest mode that permits them. It includes actions of S3 that no operation
// has, so that a policy can name them. Whatever can remove stored data, also indirectly, needs modeReadWrite: a
// lifecycle rule can expire an object by its tags.
var actionNamesByMode = map[mode]string{
	modeRead: `GetObject GetObjectVersion GetObjectAttributes GetObjectVersionAttributes GetObjectTagging GetObjectVersionTagging
		GetObjectAcl GetObjectVersionAcl GetObjectLegalHold GetObjectRetention GetObjectTorrent GetObjectVersionTorrent
		GetObjectVersionForReplication ListObjectAnnotations ListMultipartUploadParts
		ListAllMyBuckets ListBucket ListBucketVersions ListBucketMultipartUploads
		GetAccelerateConfiguration GetAnalyticsConfiguration GetBucketAbac GetBucketAcl GetBucketCORS GetBucketLocation
		GetBucketLogging GetBucketNotification GetBucketObjectLockConfiguration GetBucketOwnershipControls GetBucketPolicy
		GetBucketPolicyStatus GetBucketPublicAccessBlock GetBucketRequestPayment GetBucketTagging GetBucketVersioning
		GetBucketWebsite GetEncryptionConfiguration GetIntelligentTieringConfiguration GetInventoryConfiguration
		GetLifecycleConfiguration GetMetricsConfiguration GetReplicationConfiguration GetAccountPublicAccessBlock
		ListTagsForResource`,
	modeReadPut: `PutObject PutObjectAcl PutObjectVersionAcl AbortMultipartUpload CreateBucket`,
	modeReadWrite: `DeleteObject DeleteObjectVersion PutObjectTagging PutObjectVersionTagging DeleteObjectTagging
		DeleteObjectVersionTagging PutObjectLegalHold PutObjectRetention BypassGovernanceRetention RestoreObject
		ReplicateObject ReplicateDelete ReplicateTags ObjectOwnerOverrideToBucketOwner
		DeleteBucket DeleteBucketPolicy DeleteBucketWebsite PutAccelerateConfiguration PutAnalyticsConfiguration PutBucketAbac
		PutBucketAcl PutBucketCORS PutBucketLogging PutBucketNotification PutBucketObjectLockConfiguration
		PutBucketOwnershipControls PutBucketPolicy PutBucketPublicAccessBlock PutBucketRequestPayment PutBucketTagging
		PutBucketVersioning PutBucketWebsite PutEncryptionConfiguration PutIntelligentTieringConfiguration
		PutInventoryConfiguration PutLifecycleConfiguration PutMetricsConfiguration PutReplicationConfiguration
		PutAccountPublicAccessBlock TagResource UntagResource`,
}

type actionProperties struct {
	// index is the action's position in an actionSet.
	index     uint8
	mode      mode
	lowerName string
}

// knownActions is constant.
var knownActions = indexActions()

func indexActions() map[Action]actionProperties {
	actions := map[Action]actionProperties{}
	for minMode, names := range actionNamesByMode {
		for name := range strings.FieldsSeq(names) {
			actions[Action("s3:"+name)] = actionProperties{index: uint8(len(actions)), mode: minMode, lowerName: "s3:" + strings.ToLower(name)}
		}
	}
	return actions
}

// IsKnown reports whether a policy or a grant can permit the action.
func (a Action) IsKnown() bool { return knownActions[a].mode != 0 }

// SelectForVersion returns the action that a request needs instead of a if versionID is not empty.
func (a Action) SelectForVersion(versionID string) Action {
	if versionID == "" {
		return a
	}
	if versioned := Action(strings.Replace(string(a), "Object", "ObjectVersion", 1)); versioned.IsKnown() {
		return versioned
	}
	return a
}

func (a Action) managesPolicy() bool {
	return a == "s3:GetBucketPolicy" || a == "s3:PutBucketPolicy" || a == "s3:DeleteBucketPolicy"
}

// isOnObject reports whether the resource of the action is BUCKET/KEY.
func (a Action) isOnObject() bool {
	name := string(a)
	return strings.Contains(name, "Object") && !strings.Contains(name, "BucketObjectLock") || strings.HasPrefix(name, "s3:Replicate") ||
		a == "s3:AbortMultipartUpload" || a == "s3:ListMultipartUploadParts" || a == BypassGovernanceRetention
}

// isOnAccount reports whether no bucket's policy applies to the action.
func (a Action) isOnAccount() bool {
	return a == ListAllMyBuckets || strings.Contains(string(a), "Account")
}

// actionSet has one bit for each known action.
type actionSet [2]uint64

func (s *actionSet) contains(index uint8) bool { return s[index/64]>>(index%64)&1 != 0 }

func (s *actionSet) invert() { s[0], s[1] = ^s[0], ^s[1] }

func (s *actionSet) listActions() (actions []Action) {
	for action, properties := range knownActions {
		if s.contains(properties.index) {
			actions = append(actions, action)
		}
	}
	return actions
}

// addMatches adds the actions whose names in lower case match selector, and reports whether there are any.
func (s *actionSet) addMatches(selector pattern) (hasMatch bool) {
	for _, action := range knownActions {
		if selector.matches(action.lowerName) {
			s[action.index/64] |= 1 << (action.index % 64)
			hasMatch = true
		}
	}
	return hasMatch
}
