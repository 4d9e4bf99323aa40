package usage

import (
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// reportLifetime is how long the last report of a node competes with those of other leaders.
const reportLifetime = 2 * exchangeInterval

// collector sums the reports of all nodes. Each node has one, which is in use while the node leads the root shard.
type collector struct {
	mutex   sync.Mutex // Guards the fields below.
	reports map[topology.NodeID][]entry
	ledger  ledger
	// buckets is nil unless the node leads the root shard. It and ledger are replaced, never modified.
	buckets []bucketQuota
	// quotaSummary is the reply to an exchange. It is immutable.
	quotaSummary *Summary
	// total is the sum of all buckets, or nil with buckets. It is immutable.
	total *Bucket
	// startTime is when the node was first found to lead the root shard.
	startTime time.Time
}

type bucketQuota struct {
	name                         string
	id, quotaBytes, quotaObjects uint64
}

// readBuckets returns nil unless store leads the root shard. It needs no proof, and so lets that shard be quiescent.
func readBuckets(store *journal.Store) (buckets []bucketQuota, err error) {
	if store == nil {
		return nil, nil
	}
	root := store.Replica(topology.RootShardID)
	if root == nil || root.LeaderTerm() == 0 {
		return nil, nil
	}
	pinned, err := store.PinState()
	if err != nil {
		return nil, err
	}
	defer pinned.Close()
	buckets = []bucketQuota{}
	err = pinned.Read(root.Shard(), func(reader journal.Reader) error {
		span := keys.GetPrefixSpan(keys.EncodeBucket(""))
		iterator, err := reader.NewIterator(metadata.MainTable, span.Start, span.End)
		if err != nil {
			return err
		}
		for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
			var value []byte
			if value, err = iterator.ValueAndErr(); err == nil {
				buckets, err = appendBucket(buckets, value)
			}
		}
		return errors.Join(err, iterator.Close())
	})
	return buckets, err
}

func appendBucket(buckets []bucketQuota, row []byte) ([]bucketQuota, error) {
	var bucket metadata.Bucket
	var configuration metadata.BucketConfiguration
	_, payload, err := metadata.DecodeNumbered(row)
	if err := errors.Join(err, bucket.UnmarshalVTUnsafe(payload), bucket.DecodeConfiguration(&configuration)); err != nil {
		return nil, err
	}
	return append(buckets, bucketQuota{strings.Clone(bucket.Name), bucket.Id, configuration.QuotaBytes, configuration.QuotaObjects}), nil
}

// update takes the result of readBuckets.
func (c *collector) update(buckets []bucketQuota, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buckets == nil {
		c.startTime = now
	}
	if c.buckets = buckets; buckets == nil {
		c.reports, c.ledger, c.quotaSummary, c.total = nil, nil, nil, nil
		return
	}
	var recent []entry
	for node, reports := range c.reports {
		if len(reports) == 0 || now.Sub(reports[0].countTime) > reportLifetime {
			delete(c.reports, node)
		}
		recent = append(recent, c.reports[node]...)
	}
	c.ledger, c.quotaSummary = c.ledger.merge(selectNewest(recent)), &Summary{Buckets: map[uint64]*Bucket{}}
	c.total = c.ledger.sumTotal(buckets, now)
	for _, bucket := range buckets {
		if bucket.quotaBytes != 0 || bucket.quotaObjects != 0 {
			sum := c.ledger.sumBucket(bucket.id, now)
			if sum.Counts.CheckQuota(&metadata.BucketConfiguration{QuotaBytes: bucket.quotaBytes, QuotaObjects: bucket.quotaObjects}) != nil {
				sum.NameIfFull = bucket.name
			}
			c.quotaSummary.Buckets[bucket.id] = sum
		}
	}
}

// exchange stores the reports of a node, and returns the buckets with quotas.
func (c *collector) exchange(request *ExchangeRequest, now time.Time) (*Summary, error) {
	var reports []entry
	for _, shard := range request.CloneVT().Shards {
		reports = append(reports, entry{shard, now.Add(-time.Duration(shard.AgeMilliseconds) * time.Millisecond)})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buckets == nil {
		return nil, metadata.ErrNotLeader
	}
	if c.reports == nil {
		c.reports = map[topology.NodeID][]entry{}
	}
	c.reports[request.NodeId] = reports
	return c.quotaSummary, nil
}

// summarize returns the buckets with ids.
func (c *collector) summarize(ids []uint64, now time.Time) (*Summary, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buckets == nil {
		return nil, metadata.ErrNotLeader
	}
	summary := &Summary{Buckets: map[uint64]*Bucket{}}
	for _, id := range ids {
		summary.Buckets[id] = c.ledger.sumBucket(id, now)
		summary.IsPremature = summary.IsPremature || summary.Buckets[id].IsPartial && now.Sub(c.startTime) < reportLifetime+updateInterval
	}
	return summary, nil
}

// getTotal returns nil unless the node leads the root shard.
func (c *collector) getTotal() *Bucket {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.total
}

var (
	objectsMetric      = prometheus.NewDesc("tyto_bucket_objects", "Current objects, noncurrent versions and delete markers of a bucket. Only the controller exports it.", []string{"bucket", "kind"}, nil)
	bytesMetric        = prometheus.NewDesc("tyto_bucket_bytes", "Size of a bucket's objects, noncurrent versions and incomplete uploads, without redundancy. Only the controller exports it.", []string{"bucket", "kind"}, nil)
	ageMetric          = prometheus.NewDesc("tyto_bucket_usage_age_seconds", "Time since the oldest part of a bucket was counted.", []string{"bucket"}, nil)
	quotaBytesMetric   = prometheus.NewDesc("tyto_bucket_quota_bytes", "Quota on the sum of tyto_bucket_bytes, for a bucket that has one.", []string{"bucket"}, nil)
	quotaObjectsMetric = prometheus.NewDesc("tyto_bucket_quota_objects", "Quota on objects and noncurrent versions, for a bucket that has one.", []string{"bucket"}, nil)
)

// Describe implements prometheus.Collector.
func (c *collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{objectsMetric, bytesMetric, ageMetric, quotaBytesMetric, quotaObjectsMetric} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector. It omits the usage of a bucket that is only partly counted.
func (c *collector) Collect(metrics chan<- prometheus.Metric) {
	c.mutex.Lock()
	buckets, entries := c.buckets, c.ledger
	c.mutex.Unlock()
	for _, bucket := range buckets {
		export := func(description *prometheus.Desc, value float64, kind ...string) {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, append([]string{bucket.name}, kind...)...)
		}
		if bucket.quotaBytes != 0 {
			export(quotaBytesMetric, float64(bucket.quotaBytes))
		}
		if bucket.quotaObjects != 0 {
			export(quotaObjectsMetric, float64(bucket.quotaObjects))
		}
		if sum := entries.sumBucket(bucket.id, time.Now()); !sum.IsPartial {
			export(objectsMetric, float64(sum.Counts.Objects), "object")
			export(objectsMetric, float64(sum.Counts.NoncurrentVersions), "version")
			export(objectsMetric, float64(sum.Counts.DeleteMarkers), "marker")
			export(bytesMetric, float64(sum.Counts.ObjectBytes), "object")
			export(bytesMetric, float64(sum.Counts.NoncurrentBytes), "version")
			export(bytesMetric, float64(sum.Counts.UploadBytes), "upload")
			export(ageMetric, float64(sum.AgeMilliseconds)/1000)
		}
	}
}
