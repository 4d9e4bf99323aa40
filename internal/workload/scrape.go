package workload

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// scrapeTimeout bounds how long a paused node delays the end of a step.
const scrapeTimeout = 3 * time.Second

// series is a metric's name with its labels, as the Prometheus text format writes them.
type series string

func (s series) getName() string {
	name, _, _ := strings.Cut(string(s), "{")
	return name
}

// getLabel returns the empty string for an absent label.
func (s series) getLabel(name string) string {
	_, rest, _ := strings.Cut(strings.Replace(string(s), "{", ",", 1), ","+name+`="`)
	value, _, _ := strings.Cut(rest, `"`)
	return value
}

// scrape is the content of one metrics URL at one time.
type scrape struct {
	time   time.Time
	values map[series]float64
}

func parseMetrics(input io.Reader) (map[series]float64, error) {
	values, lines := map[series]float64{}, bufio.NewScanner(input)
	for lines.Scan() {
		line := lines.Text()
		if line == "" || line[0] == '#' {
			continue
		}
		separator := strings.LastIndexByte(line, ' ')
		value, err := strconv.ParseFloat(line[separator+1:], 64)
		if err != nil || separator < 0 {
			return nil, fmt.Errorf("line %.80q: expected a series and a value", line)
		}
		values[series(line[:separator])] = value
	}
	return values, lines.Err()
}

func fetchMetrics(ctx context.Context, client *http.Client, url string) (scrape, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return scrape{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return scrape{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return scrape{}, fmt.Errorf("status %d, expected 200", response.StatusCode)
	}
	result := scrape{time: time.Now()}
	result.values, err = parseMetrics(response.Body)
	return result, err
}

// sourceRates describes one node or host during one step.
type sourceRates struct {
	URL string
	// Rates holds the increase per second of each counter.
	Rates      map[series]float64
	ShardCount int
}

func computeRates(url string, first, last scrape) (sourceRates, error) {
	source := sourceRates{URL: url, Rates: map[series]float64{}, ShardCount: int(last.values[shardCountMetric])}
	for key, value := range last.values {
		if !strings.HasSuffix(key.getName(), "_total") {
			continue
		}
		if value < first.values[key] {
			return source, fmt.Errorf("counter %s was reset from %v to %v", key, first.values[key], value)
		}
		source.Rates[key] = divide(value-first.values[key], last.time.Sub(first.time).Seconds())
	}
	return source, nil
}

// startScrapes reads this client's share of urls in the background, now and when loadContext ends. The
// returned function waits for the rates. It omits a source that did not answer, or that restarted in between.
func (r *Runner) startScrapes(loadContext context.Context, urls []string) (waitForRates func() []sourceRates) {
	ctx := context.WithoutCancel(loadContext)
	client := &http.Client{Transport: &http.Transport{DisableCompression: true, DisableKeepAlives: true}, Timeout: scrapeTimeout}
	measureSource := func(url string) (sourceRates, error) {
		first, err := fetchMetrics(ctx, client, url)
		if err != nil {
			return sourceRates{}, err
		}
		<-loadContext.Done()
		last, err := fetchMetrics(ctx, client, url)
		if err != nil {
			return sourceRates{}, err
		}
		return computeRates(url, first, last)
	}
	var goroutines sync.WaitGroup
	results, failures := make([]sourceRates, len(urls)), make([]error, len(urls))
	for index := r.config.ClientIndex; index < len(urls); index += r.config.getClientCount() {
		goroutines.Go(func() { results[index], failures[index] = measureSource(urls[index]) })
	}
	return func() (sources []sourceRates) {
		goroutines.Wait()
		for index, source := range results {
			if failures[index] != nil {
				r.printProgress("the counts omit %s: %v", urls[index], failures[index])
			} else if source.Rates != nil {
				sources = append(sources, source)
			}
		}
		return sources
	}
}
