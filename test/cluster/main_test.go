// Package cluster_test checks failure scenarios on clusters of real processes, as an S3 client.
package cluster_test

import (
	"os"
	"testing"

	"github.com/tyto-store/tyto/test/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }
