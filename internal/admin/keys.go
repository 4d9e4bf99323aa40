package admin

import (
	"crypto/rand"
	"net/http"
	"time"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/topology"
)

// Key is an S3 access key. SecretKey is set only in the response that creates the key.
type Key struct {
	AccessKey string    `json:"access_key"`
	SecretKey string    `json:"secret_key,omitempty"`
	Name      string    `json:"name"`
	Created   time.Time `json:"created"`
}

// KeyOptions describes a key to create.
type KeyOptions struct {
	Name string `json:"name"`
}

func describeKey(key *topology.AccessKey) Key {
	return Key{AccessKey: key.Id, Name: key.Name, Created: time.Unix(key.CreatedUnixSeconds, 0).UTC()}
}

func (s *server) createKey(request *http.Request, options KeyOptions) (Key, error) {
	key := &topology.AccessKey{
		Id:                 "TY" + rand.Text()[:18],
		Secret:             (rand.Text() + rand.Text())[:40],
		Name:               options.Name,
		CreatedUnixSeconds: time.Now().Unix(),
	}
	created := describeKey(key)
	created.SecretKey = key.Secret
	return created, s.changeMap(request, &control.ChangeRequest{Change: &control.ChangeRequest_AddAccessKey{AddAccessKey: key}})
}

func (s *server) listKeys(request *http.Request, _ struct{}) ([]Key, error) {
	reports, err := s.getReports(request)
	if err != nil {
		return nil, err
	}
	keys := []Key{}
	for _, key := range reports.Map.AccessKeys {
		keys = append(keys, describeKey(key))
	}
	return keys, nil
}

func (s *server) revokeKey(request *http.Request, _ struct{}) (struct{}, error) {
	change := &control.ChangeRequest_RevokeAccessKey{RevokeAccessKey: request.PathValue("id")}
	return struct{}{}, s.changeMap(request, &control.ChangeRequest{Change: change})
}
