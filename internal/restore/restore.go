// Package restore returns the keys of a prefix to the versions that they had at an earlier time. It is only an S3 client.
// It adds versions and delete markers and removes none, so a restore can itself be undone.
package restore

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/sigv4"
)

// Config selects the keys and the time.
type Config struct {
	// Endpoints are URLs, which the requests use in turn.
	Endpoints                                  []string
	AccessKey, SecretKey, SessionToken, Region string
	Bucket, Prefix                             string
	// Time includes the versions of its whole second, which is all that S3 shows of their times.
	Time time.Time
	// Concurrency is the number of writes in flight.
	Concurrency int
}

// Change is the write that restores one key.
type Change struct {
	Key string
	// VersionID and Size are those of the version that becomes current. An empty VersionID means that the key gets a delete marker.
	VersionID string
	Size      int64
	// Err, if not nil, is why the key must be skipped.
	Err error
	// headers make the write depend on the listed versions, and repeat what a copy does not inherit.
	headers []sigv4.Field
}

// ErrKeyChanged means that another client has written the key, or changed or removed the version, since it was listed.
var ErrKeyChanged = errors.New("another client has changed the key")

// ErrFutureVersion means that a gateway whose clock is ahead has dated the current version. Its successor would get the same
// time, so no later restore could select it.
var ErrFutureVersion = errors.New("its current version is dated in the future")

// maxClockLag is how far the local clock may be behind those of the gateways without causing ErrFutureVersion.
const maxClockLag = 2 * time.Second

// Restorer restores one prefix.
type Restorer struct{ client *client }

// New refuses a bucket whose versioning is not enabled, because a restore would overwrite its null versions. The shards check
// that again for each write. The caller must close the result.
func New(ctx context.Context, config Config) (*Restorer, error) {
	if config.Concurrency < 1 || len(config.Endpoints) == 0 {
		return nil, fmt.Errorf("the concurrency is %d and there are %d endpoints; expected at least 1 of each", config.Concurrency, len(config.Endpoints))
	}
	for _, endpoint := range config.Endpoints {
		if parsed, err := url.Parse(endpoint); err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("endpoint %q: expected http://HOST:PORT or https://HOST:PORT", endpoint)
		}
	}
	restorer := &Restorer{newClient(&config)}
	var versioning struct{ Status string }
	err := restorer.client.readDocument(ctx, []sigv4.Field{{Name: "versioning"}}, &versioning)
	if err == nil && versioning.Status != "Enabled" {
		err = fmt.Errorf("the versioning status is %q; expected Enabled", versioning.Status)
	}
	if err != nil {
		restorer.Close()
		return nil, fmt.Errorf("bucket %s: %w", config.Bucket, err)
	}
	return restorer, nil
}

// Close ends the idle connections.
func (r *Restorer) Close() { r.client.transport.CloseIdleConnections() }

// listedVersion is a Version or a DeleteMarker. Other elements of a listing leave it without a key.
type listedVersion struct {
	XMLName      xml.Name
	Key, ETag    string
	VersionID    string `xml:"VersionId"`
	LastModified time.Time
	Size         int64
	StorageClass string
	UserTags     string
	OtherHeaders string
	// Fingerprint is empty unless the cluster can make a write depend on it.
	Fingerprint    string
	Encryption     string
	MasterKeyID    string `xml:"MasterKeyId"`
	StoredChecksum string
	UserMetadata   struct {
		Content string `xml:",innerxml"`
	}
}

type versionPage struct {
	IsTruncated         bool
	NextKeyMarker       string
	NextVersionIDMarker string          `xml:"NextVersionIdMarker"`
	Entries             []listedVersion `xml:",any"`
}

// getState returns what a reader sees of v, which is nothing if v is a delete marker or the zero value.
func (v *listedVersion) getState() [7]string {
	return [...]string{v.ETag, v.UserTags, v.UserMetadata.Content, v.OtherHeaders, v.Encryption, v.MasterKeyID, v.StoredChecksum}
}

// checkCompleteness fails if the listing lacks what a comparison of v, or a write that depends on it, needs.
func (v *listedVersion) checkCompleteness() error {
	switch {
	case v.ETag != "" && v.UserMetadata.Content == "":
		return errors.New("the listing omits its headers and tags; the access key needs s3:GetObjectVersion and s3:GetObjectVersionTagging")
	case v.Key != "" && v.Fingerprint == "":
		return errors.New("the cluster cannot refuse a restore that a concurrent change has outdated; upgrade every node first")
	}
	return nil
}

// planChange returns nil if newest has the state of target, which is the zero value if the key had no version at the time.
func planChange(newest, target *listedVersion) (*Change, error) {
	if *target == *newest || target.ETag == "" && newest.ETag == "" {
		return nil, nil
	}
	key, err := url.PathUnescape(newest.Key)
	if err = cmp.Or(err, newest.checkCompleteness(), target.checkCompleteness()); err != nil {
		return nil, fmt.Errorf("key %q: %w", cmp.Or(key, newest.Key), err)
	}
	if target.getState() == newest.getState() {
		return nil, nil
	}
	change := &Change{Key: key}
	addHeader := func(name, value string) {
		if value != "" {
			change.headers = append(change.headers, sigv4.Field{Name: name, Value: value})
		}
	}
	addHeader("x-amz-tyto-if-newest-fingerprint", newest.Fingerprint)
	// The fingerprint implies the condition on the ETag, but a policy may require one.
	addHeader("if-match", newest.ETag)
	if newest.ETag == "" {
		addHeader("if-none-match", "*")
	} else if time.Until(newest.LastModified) > maxClockLag {
		change.Err = fmt.Errorf("%w, at %s; check the clocks", ErrFutureVersion, newest.LastModified.Format(time.RFC3339))
	}
	if target.ETag != "" {
		change.VersionID, change.Size = target.VersionID, target.Size
		addHeader("x-amz-tyto-copy-source-if-fingerprint", target.Fingerprint)
		addHeader("x-amz-storage-class", target.StorageClass)
		if target.Encryption == "SSE-S3" {
			addHeader("x-amz-server-side-encryption", "AES256")
		}
	}
	return change, nil
}

// VisitChanges lists the prefix, and calls visit for each key whose bytes, headers, tags or encryption differ from those at the time.
// It returns the number of keys that it has examined.
func (r *Restorer) VisitChanges(ctx context.Context, visit func(Change) error) (keyCount int, err error) {
	var newest listedVersion
	isDecided := true
	// decide takes the version of newest.Key at the time.
	decide := func(target *listedVersion) error {
		if isDecided {
			return nil
		}
		isDecided = true
		change, err := planChange(&newest, target)
		if change == nil {
			return err
		}
		return visit(*change)
	}
	for page := (versionPage{IsTruncated: true}); page.IsTruncated; {
		if isDecided {
			page.NextVersionIDMarker = "" // The older versions of the last key do not matter.
		}
		if page, err = r.listNextPage(ctx, &page); err != nil {
			return keyCount, fmt.Errorf("list the versions: %w", err)
		}
		for _, entry := range page.Entries {
			if entry.Key != newest.Key {
				err = decide(&listedVersion{})
				newest, isDecided, keyCount = entry, false, keyCount+1
			}
			if err == nil && entry.LastModified.Unix() <= r.client.config.Time.Unix() {
				err = decide(&entry)
			}
			if err != nil {
				return keyCount, err
			}
		}
	}
	return keyCount, decide(&listedVersion{})
}

func (r *Restorer) listNextPage(ctx context.Context, previous *versionPage) (page versionPage, err error) {
	keyMarker, err := url.PathUnescape(previous.NextKeyMarker)
	if err != nil {
		return page, err
	}
	err = r.client.readDocument(ctx, []sigv4.Field{
		{Name: "encoding-type", Value: "url"}, {Name: "key-marker", Value: keyMarker}, {Name: "metadata", Value: "true"},
		{Name: "prefix", Value: r.client.config.Prefix}, {Name: "version-id-marker", Value: previous.NextVersionIDMarker}, {Name: "versions"},
	}, &page)
	page.Entries = slices.DeleteFunc(page.Entries, func(entry listedVersion) bool { return entry.Key == "" })
	return page, err
}

// ApplyChanges lists the prefix again, and makes each change. It reports each outcome to one call of report at a time, and
// ends at the first error other than ErrKeyChanged and Change.Err.
func (r *Restorer) ApplyChanges(ctx context.Context, report func(Change, error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.client.config.Concurrency)
	var mutex sync.Mutex
	_, listErr := r.VisitChanges(ctx, func(change Change) error {
		group.Go(func() error {
			err := change.Err
			if err == nil {
				if err = r.applyChange(ctx, change); err != nil && !errors.Is(err, ErrKeyChanged) {
					return fmt.Errorf("restore key %q: %w", change.Key, err)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			report(change, err)
			return nil
		})
		return ctx.Err()
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return listErr
}

func (r *Restorer) applyChange(ctx context.Context, change Change) error {
	method, headers := http.MethodDelete, change.headers
	if change.VersionID != "" {
		source := escapePath(r.client.config.Bucket+"/"+change.Key) + "?versionId=" + change.VersionID
		method, headers = http.MethodPut, append(slices.Clip(headers), sigv4.Field{Name: "x-amz-copy-source", Value: source})
	}
	_, err := r.client.send(ctx, method, change.Key, nil, headers...)
	if failure, isResponse := errors.AsType[*responseError](err); isResponse &&
		slices.Contains([]string{"PreconditionFailed", "NoSuchKey", "NoSuchVersion", "ConditionalRequestConflict"}, failure.Code) {
		return ErrKeyChanged
	}
	return err
}
