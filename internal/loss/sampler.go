package loss

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/flow"
)

const (
	// MaxSampleSize bounds Sample.Objects.
	MaxSampleSize = 20
	// A search is repeated after minSampleAge, or after idleFactor times its duration if that is longer.
	minSampleAge = 10 * time.Second
	idleFactor   = 10

	firstSampleTimeout = time.Second
)

// Sample is the beginning of the result of a search.
type Sample struct {
	Objects []Object `json:"objects"`
	// Count includes the objects beyond MaxSampleSize.
	Count uint64 `json:"count"`
	// IsComplete is false during the first search, and with an Error.
	IsComplete bool   `json:"is_complete"`
	Error      string `json:"error,omitempty"`
}

// Sampler runs one search at a time in the background, and only after a call of GetSample. It is safe for concurrent use.
type Sampler struct {
	search func(context.Context, Scope, func(Object)) error
	signal chan struct{}

	mutex sync.Mutex // Guards the fields below.
	// scope is that of the last call of GetSample, and sampledScope that of sample.
	scope, sampledScope Scope
	// sample is nil before the first search of a loss. Later searches replace it only when they end.
	sample *Sample
	expiry time.Time
	// cancel is nil between two searches.
	cancel context.CancelFunc
}

// NewSampler returns a sampler of search, such as Searcher.Search. It does nothing until Run is called.
func NewSampler(search func(context.Context, Scope, func(Object)) error) *Sampler {
	return &Sampler{search: search, signal: make(chan struct{}, 1)}
}

// GetSample returns what is known, and requests a search if that is outdated. An empty scope ends any search, and gives nil.
// The call that requests the first search waits up to firstSampleTimeout for its objects.
func (s *Sampler) GetSample(ctx context.Context, scope Scope) *Sample {
	sample, isFirst := s.requestSample(scope)
	for deadline := time.Now().Add(firstSampleTimeout); isFirst && sample != nil && !sample.IsComplete && sample.Error == "" &&
		sample.Count < MaxSampleSize && time.Now().Before(deadline) && clock.Sleep(ctx, firstSampleTimeout/20); {
		sample, _ = s.requestSample(scope)
	}
	return sample
}

func (s *Sampler) requestSample(scope Scope) (_ *Sample, isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.scope = scope; scope.IsEmpty() {
		if s.sample = nil; s.cancel != nil {
			s.cancel()
		}
		return nil, false
	}
	isSameScope := scope.isEqual(s.sampledScope)
	if s.cancel == nil && (s.sample == nil || !isSameScope || time.Now().After(s.expiry)) {
		flow.Notify(s.signal)
	}
	if s.sample == nil {
		return &Sample{Objects: []Object{}}, true
	}
	result := *s.sample
	result.Objects, result.IsComplete = slices.Clone(result.Objects), result.IsComplete && isSameScope
	return &result, false
}

// Run does the requested searches until ctx ends.
func (s *Sampler) Run(ctx context.Context) {
	for {
		select {
		case <-s.signal:
			s.runSearch(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Sampler) runSearch(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, sample := time.Now(), &Sample{Objects: []Object{}}
	s.mutex.Lock()
	scope := s.scope
	if s.cancel = cancel; s.sample == nil {
		s.sample = sample
	}
	s.mutex.Unlock()

	err := s.search(ctx, scope, func(object Object) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if sample.Count++; sample.Count <= MaxSampleSize {
			sample.Objects = append(sample.Objects, object)
		}
	})

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cancel = nil; ctx.Err() != nil {
		return
	}
	if sample.IsComplete = err == nil; err != nil {
		sample.Error = err.Error()
	}
	s.sample, s.sampledScope, s.expiry = sample, scope, time.Now().Add(max(minSampleAge, idleFactor*time.Since(startTime)))
}
