//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"
)

// restoreRound has the listings of one prefix at the target time, before the restore, and after it.
type restoreRound struct {
	Prefix                string
	Target, Before, After []listedVersion
}

func listCurrentObjects(versions []listedVersion) (objects []string) {
	for _, listed := range versions {
		if listed.IsLatest && !listed.isMarker() {
			objects = append(objects, listed.Key+" "+listed.ETag)
		}
	}
	return objects
}

func checkRestore(round restoreRound) {
	isVersionMissing := slices.ContainsFunc(round.Before, func(before listedVersion) bool {
		return !slices.ContainsFunc(round.After, func(after listedVersion) bool {
			return after.VersionId == before.VersionId && after.ETag == before.ETag
		})
	})
	promiseRestore.verify(!isVersionMissing && slices.Equal(listCurrentObjects(round.After), listCurrentObjects(round.Target)), "%+v", round)
}

// changeKeys sends each of methods to the key of its index, and returns the resulting versions, or nil after a failure.
func changeKeys(prefix string, methods ...string) []listedVersion {
	for index, method := range methods {
		input := request{method: method, path: fmt.Sprint(versionedBucket, "/", prefix, index), headers: map[string]string{}}
		if method == "PUT" {
			created, parts := createContent(chooseSize("versioned"), false)
			input.body, input.headers = parts[0], createAttributes(created.id)
			created.requestEncryption(input.headers)
		}
		if method != "" && !sendRequest(chooseNode(), input).isSuccess() {
			return nil
		}
	}
	versions, _ := listVersions(chooseNode(), versionedBucket, prefix)
	return versions
}

func runRestoreRound() {
	round := restoreRound{Prefix: fmt.Sprint("restore/", lastID.Add(1), "/")}
	if changeKeys(round.Prefix, "PUT", "PUT", "PUT", "PUT") == nil {
		return
	}
	if round.Target = changeKeys(round.Prefix, "PUT", "", "", "DELETE"); round.Target == nil {
		return
	}
	sleepSeconds(1.1)
	targetTime := time.Now().Truncate(time.Second)
	sleepSeconds(2)
	if round.Before = changeKeys(round.Prefix, "PUT", "DELETE", "", "PUT", "PUT"); round.Before == nil {
		return
	}
	// The command compares Last-Modified, so a round that a stepped clock has dated shows nothing.
	for _, listed := range round.Before {
		isEarlier := slices.ContainsFunc(round.Target, func(earlier listedVersion) bool { return earlier.VersionId == listed.VersionId })
		if isEarlier == listed.LastModified.After(targetTime) || listed.LastModified.After(time.Now()) {
			return
		}
	}
	for range 3 {
		endpoint := chooseFrom(selectNodes(nodes, func(n *node) bool { return !n.hasTLS() })).getS3URL()
		command := exec.Command("timeout", "30", *binaryPath, "restore", versionedBucket[1:]+"/"+round.Prefix, "--to", targetTime.Format(time.RFC3339), "--endpoints", endpoint)
		command.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+defaultKey.ID, "AWS_SECRET_ACCESS_KEY="+defaultKey.Secret, "AWS_SESSION_TOKEN=", "AWS_EC2_METADATA_DISABLED=true")
		if command.Run() != nil {
			continue
		}
		if round.After = changeKeys(round.Prefix); round.After != nil {
			appendToRecord(round)
			checkRestore(round)
		}
		for _, listed := range round.After {
			if listed.IsLatest && !listed.isMarker() {
				expected := findContent(listed.Key, listed.ETag)
				if answer := sendSimpleRequest("GET", versionedBucket+"/"+listed.Key, "", nil); promiseRestore.verifyBody("restored object", answer, generateBody(expected.id, expected.size)) {
					promiseRestore.verify(answer.headers.Get("x-amz-meta-id") == fmt.Sprint(expected.id), "%v has the metadata of another version", answer)
					expected.verifyAnswer(answer, 0, expected.size)
					verifyStorageClass(answer, expected.id)
				}
			}
		}
		return
	}
}
