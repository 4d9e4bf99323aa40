package object

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyAnnouncesItsResultBeforeTheTransfer(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		f.put("source", generateBytes(300_000))
		for _, versioning := range []Versioning{VersioningEnabled, VersioningSuspended} {
			require.NoError(f, f.reader.SetVersioning(background, testBucket, versioning))
			var announced []WriteOutput
			input := CopyInput{Bucket: testBucket, Key: "copy", Encryption: withMasterKey, Attempt: Attempt{InvocationID: string(versioning)}}
			input.Source = CopySource{Bucket: testBucket, Key: "source", Conditions: Conditions{IfMatch: "*"}}
			input.Source.CheckTransfer = func(expected WriteOutput) error {
				announced = append(announced, expected)
				return nil
			}
			for _, input.Attempt.IsRetry = range []bool{false, true} {
				actual, err := f.writer.CopyObject(background, input)
				require.NoError(f, err)
				require.NotEmpty(f, actual.VersionID)
				expected := WriteOutput{VersionID: actual.VersionID, SourceVersionID: NullVersionID, Encryption: EncryptionMasterKey}
				require.Equal(f, []WriteOutput{expected}, announced)
			}
		}
	})
}

func TestEveryFormOfCopyAuthorizesItsSource(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		f.put("key", generateBytes(300_000))
		for _, input := range []CopyInput{{Key: "other"}, {Key: "key", ReplaceTags: true}, {Key: "key", ChecksumAlgorithm: ChecksumSHA1}} {
			input.Bucket, input.Source = testBucket, CopySource{Bucket: testBucket, Key: "key"}
			input.AuthorizeSource = func(*Info) error { return ErrInvalidTag }
			require.ErrorIs(f, getError(f.writer.CopyObject(background, input)), ErrInvalidTag)
		}
	})
}
