package cli

import (
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"

	"github.com/tyto-store/tyto/internal/audit"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/node"
	"github.com/tyto-store/tyto/internal/webidentity"
)

// accessOptions are the flags of `tyto server` for web identities, master keys and the audit log.
type accessOptions struct {
	rolesPath, masterKeyPath, auditPath string
	auditsReads                         bool
}

func (o *accessOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.rolesPath, "web-identity-roles", "", "YAML file of the OpenID Connect identities that may call AssumeRoleWithWebIdentity (default: none)")
	flags.StringVar(&o.masterKeyPath, "master-key-file", "", "file of the keys that encrypt objects, the same on every node (default: none)")
	flags.StringVar(&o.auditPath, "audit-log", "", "file that gets a JSON line for every change, refusal and administrative command (default: none)")
	flags.BoolVar(&o.auditsReads, "audit-reads", false, "also write every read to --audit-log")
}

func (o *accessOptions) completeConfig(config *node.Config) (err error) {
	if o.rolesPath != "" {
		if config.WebIdentityRoles, err = webidentity.LoadRoles(o.rolesPath); err != nil {
			return fmt.Errorf("--web-identity-roles: %w", err)
		}
	}
	if o.masterKeyPath != "" {
		if config.MasterKeys, err = encryption.LoadKeyring(o.masterKeyPath); err != nil {
			return fmt.Errorf("--master-key-file: %w", err)
		}
	}
	if o.auditPath == "" {
		if o.auditsReads {
			return errors.New("--audit-reads needs --audit-log")
		}
		return nil
	}
	file, err := audit.OpenFile(o.auditPath)
	if err != nil {
		return fmt.Errorf("--audit-log: %w", err)
	}
	config.Audit = audit.NewLog(file, o.auditsReads)
	return nil
}

func registerAuditMetrics(registry *prometheus.Registry, log *audit.Log) {
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "tyto_audit_dropped_lines_total", Help: "Lines of the audit log that were lost because its file was slow or failed.",
	}, func() float64 { return float64(log.GetDroppedCount()) }))
}
