package workload

import (
	"crypto/md5"
	"encoding/base64"
	"os"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/sigv4"
)

var (
	usesCustomerKey    = os.Getenv("TRY_CUSTOMER_KEY") != ""
	customerKey        = make([]byte, encryption.SecretSize)
	customerKeyMD5     = md5.Sum(customerKey)
	customerSecret     = encryption.NewSecret(customerKey)
	customerKeyHeaders = []sigv4.Field{
		{Name: "x-amz-server-side-encryption-customer-algorithm", Value: "AES256"},
		{Name: "x-amz-server-side-encryption-customer-key", Value: base64.StdEncoding.EncodeToString(customerKey)},
		{Name: "x-amz-server-side-encryption-customer-key-md5", Value: base64.StdEncoding.EncodeToString(customerKeyMD5[:])},
	}
)
