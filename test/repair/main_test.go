// Package repair_test checks that clusters of real processes repair lost and damaged disks.
package repair_test

import (
	"os"
	"testing"

	"github.com/tyto-store/tyto/test/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }
