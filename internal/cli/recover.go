package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/journal"
)

func newRecoverCommand() *cobra.Command {
	connection := adminConnection{isControllerOptional: true}
	var options admin.RecoverOptions
	var asJSON bool
	command := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild the shards whose majority will not return soon",
		Long: "Lists the shards that have too few reachable voters to elect a leader, or too few that can prove\n" +
			"that their disks are intact. With --confirm, rebuilds each from its most current survivor. A shard\n" +
			"heals by itself when its voters return, so confirm only if they will not return soon.\n\n" +
			"If a shard needs --accept-data-loss, the command first excludes every node that does not answer.\n" +
			"Such a node later rejoins without its journal. Make sure that none is serving behind a partition.",
		Args: cobra.NoArgs,
		RunE: connection.run(func(command *cobra.Command, client admin.Client, _ []string) error {
			recovery, err := client.Recover(command.Context(), options)
			if err != nil {
				return err
			}
			if asJSON {
				err = printJSON(command.OutOrStdout(), recovery.Shards)
				printExclusion(command.ErrOrStderr(), recovery.Exclusion)
			} else {
				printLostShards(command.OutOrStdout(), recovery.Shards)
				printExclusion(command.OutOrStdout(), recovery.Exclusion)
			}
			return errors.Join(err, checkRecovered(recovery, options.Confirm))
		}),
	}
	connection.addFlags(command)
	command.Flags().BoolVar(&options.Confirm, "confirm", false, "rebuild the shards whose survivors provably hold every acknowledged write")
	command.Flags().BoolVar(&options.AssumeIntactDisks, "assume-intact-disks", false,
		"with --confirm, also rebuild the shards that lose acknowledged writes only if a survivor's disk was restored from a copy or damaged")
	command.Flags().BoolVar(&options.AcceptDataLoss, "accept-data-loss", false,
		"with --confirm, also rebuild the shards that may lose acknowledged writes, and exclude the nodes that do not answer")
	command.Flags().BoolVar(&options.DiscardLostRanges, "discard-lost-ranges", false,
		"with --accept-data-loss, replace the key ranges of which no reachable node has a replica with empty ones")
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func printLostShards(output io.Writer, shards []admin.LostShard) {
	if len(shards) == 0 {
		fmt.Fprintf(output, "No shard has been without a majority for %v.\n", journal.LostShardDelay)
	}
	for _, shard := range shards {
		if shard.ID == 0 {
			fmt.Fprintf(output, "Keys from %q to %q: no replica is reachable.\n", shard.StartKey, shard.EndKey)
		} else {
			fmt.Fprintf(output, "Shard %d: %d of %d voters are reachable (%s).\n", shard.ID, len(shard.Survivors), shard.VoterCount, strings.Join(shard.Survivors, ", "))
		}
		if len(shard.AbsentVoters) > 0 && !shard.IsRebuilt {
			fmt.Fprintf(output, "  It waits for %s.\n", strings.Join(shard.AbsentVoters, ", "))
		}
		if 2*len(shard.AbsentVoters) > shard.VoterCount && !shard.IsRebuilt {
			fmt.Fprintln(output, "  They are a majority, and may still serve it behind a partition: check 'tyto status' on them.")
		}
		if len(shard.RolledBackSurvivors) > 0 {
			fmt.Fprintf(output, "  The journal disks of these nodes were rolled back or damaged: %s.\n", strings.Join(shard.RolledBackSurvivors, ", "))
		}
		if shard.IsInterrupted {
			fmt.Fprintln(output, "  An earlier rebuild has not finished.")
		}
		switch {
		case len(shard.Survivors) == 0:
			fmt.Fprintf(output, "  Only --discard-lost-ranges recovers without them, and it deletes all keys from %q to %q.\n", shard.StartKey, shard.EndKey)
		case shard.IsSuperseded:
			fmt.Fprintln(output, "  Another rebuild has superseded it. The writes of that rebuild are missing.")
		case shard.IsRangeRolledBack:
			fmt.Fprintln(output, "  It was rolled back to before a split or a merge that the cluster map lists. The writes since then are missing.")
		case shard.MayLoseWrites && shard.HasMajority:
			fmt.Fprintf(output, "  Writes may be missing, but only if the journal disk of one of these nodes was restored from a copy or damaged: %s.\n",
				strings.Join(shard.UnrestoredSurvivors, ", "))
		case shard.MayLoseWrites:
			fmt.Fprintf(output, "  Writes after log entry %d may be missing. A survivor last heard from a leader, or restarted, %.0f s ago.\n",
				shard.LastIndex, shard.LeaderlessSeconds)
		default:
			fmt.Fprintln(output, "  The survivors hold every acknowledged write.")
		}
		if shard.IsRebuilt && len(shard.Survivors) == 0 {
			fmt.Fprintf(output, "  Replaced with an empty shard, with the voters %s.\n", strings.Join(shard.NewVoters, ", "))
		} else if shard.IsRebuilt {
			fmt.Fprintf(output, "  Rebuilt from %s, with the voters %s.\n", shard.Survivors[0], strings.Join(shard.NewVoters, ", "))
		} else if shard.Error != "" {
			fmt.Fprintf(output, "  The rebuild failed: %s\n", shard.Error)
		}
	}
}

func printExclusion(output io.Writer, exclusion *admin.Exclusion) {
	if exclusion == nil {
		return
	}
	if exclusion.IsSuperseded {
		fmt.Fprintln(output, "Another forced recovery has excluded this node. A new one here supersedes it, and gives up its writes.")
	}
	excluded := cmp.Or(strings.Join(exclusion.ExcludedNodes, ", "), "no node")
	if exclusion.Incarnation != "" {
		fmt.Fprintf(output, "Cluster incarnation %s has excluded %s.\n", exclusion.Incarnation, excluded)
	} else {
		fmt.Fprintf(output, "--accept-data-loss continues on %s, and excludes %s.\n", strings.Join(exclusion.MemberNodes, ", "), excluded)
	}
	if len(exclusion.ExcludedNodes) > 0 {
		fmt.Fprintln(output, "  An excluded node rejoins by itself with a new journal store. If its old one has later writes, it is reported as diverged.")
		if exclusion.StopsExcludedNodes {
			fmt.Fprintln(output, "  Those that run behind a partition accept no new request after 4.5 s, when their access key leases end.")
		} else {
			fmt.Fprintln(output, "  Those that run behind a partition can acknowledge writes until they reach another node. Stop them, or their clients.")
		}
	}
	if len(exclusion.OutdatedNodes) > 0 {
		fmt.Fprintf(output, "  These run an older release, and never stop or rejoin until they are upgraded: %s.\n", strings.Join(exclusion.OutdatedNodes, ", "))
	}
	if exclusion.Refusal != "" {
		fmt.Fprintf(output, "  It would be refused: %s.\n", exclusion.Refusal)
	}
}

func checkRecovered(recovery admin.Recovery, isConfirmed bool) error {
	if exclusion := recovery.Exclusion; exclusion != nil && exclusion.IsSuperseded && exclusion.Incarnation == "" {
		return errors.New("this node is excluded: unless its store has a file 'keep', it rejoins by itself once it reaches the cluster that continues")
	}
	for _, shard := range recovery.Shards {
		switch {
		case shard.IsRebuilt:
		case !isConfirmed:
			return errors.New("nothing was changed: add --confirm to rebuild")
		case shard.Error == "" && shard.HasMajority && !shard.IsRangeRolledBack && !shard.IsSuperseded:
			return fmt.Errorf("shard %d was not rebuilt: it needs --assume-intact-disks or --accept-data-loss", shard.ID)
		case shard.Error == "":
			return fmt.Errorf("shard %d was not rebuilt: it needs --accept-data-loss", shard.ID)
		default:
			return fmt.Errorf("shard %d was not rebuilt: %s", shard.ID, shard.Error)
		}
	}
	return nil
}
