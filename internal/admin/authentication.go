package admin

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
)

const (
	// UserName is the user of HTTP basic authentication that may use every route.
	UserName = "admin"
	// ConsoleUserName is the user that may only load the console and the data that it shows, without object keys.
	ConsoleUserName = "console"
	// KeyViewerUserName is like ConsoleUserName, and also sees the keys of lost objects and of the shards' boundaries.
	KeyViewerUserName = "console-keys"
	// clusterIDHeader names the cluster that a request is meant for. Clusters may share a token, and so a password.
	clusterIDHeader = "Tyto-Cluster-Id"
)

// DerivePassword returns the admin password of the cluster with the given join token. It is a
// one-way function of the token, so that an intercepted password cannot be used to join.
func DerivePassword(token string) string { return deriveUserPassword(token, UserName) }

// DeriveConsolePassword returns the password of ConsoleUserName. It reveals neither token nor the admin password.
func DeriveConsolePassword(token string) string { return deriveUserPassword(token, ConsoleUserName) }

// DeriveKeyViewerPassword is DeriveConsolePassword for KeyViewerUserName.
func DeriveKeyViewerPassword(token string) string {
	return deriveUserPassword(token, KeyViewerUserName)
}

func deriveUserPassword(token, user string) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte("tyto " + user + " password"))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// requirePassword passes a request to the handler of its user.
func requirePassword(token string, handlerByUser map[string]http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		user, password, _ := request.BasicAuth()
		next := handlerByUser[user]
		if next == nil || !hmac.Equal([]byte(password), []byte(deriveUserPassword(token, user))) {
			writer.Header().Set("WWW-Authenticate", `Basic realm="tyto"`)
			message := "the user or the password is wrong: sign in with those that 'tyto console' prints"
			if user == UserName {
				message = "the admin password is wrong or belongs to another join token"
			}
			http.Error(writer, message, http.StatusUnauthorized)
			return
		}
		if markAuthenticated(request) {
			next.ServeHTTP(writer, request)
		}
	})
}

func refuseConsoleUser(writer http.ResponseWriter, _ *http.Request) {
	http.Error(writer, "the console user may only read the console's data", http.StatusForbidden)
}

func checkClusterID(actual, expected string) error {
	if actual != expected {
		return fmt.Errorf("the node belongs to cluster %s, expected %q", actual, expected)
	}
	return nil
}

// requireCluster refuses a request that names another cluster than the node's.
func (s *server) requireCluster(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if expected := request.Header.Get(clusterIDHeader); expected != "" {
			inspector, err := s.Backend.GetInspector()
			if err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
				return
			}
			if err := checkClusterID(inspector.View.Snapshot().ClusterId, expected); err != nil {
				http.Error(writer, err.Error(), http.StatusConflict)
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}
