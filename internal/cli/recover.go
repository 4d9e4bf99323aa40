package cli

import (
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
			"heals by itself when its voters return, so confirm only if they will not return soon. Before\n" +
			"--accept-data-loss, make sure that they are not running behind a partition.",
		Args: cobra.NoArgs,
		RunE: connection.run(func(command *cobra.Command, client admin.Client, _ []string) error {
			shards, err := client.Recover(command.Context(), options)
			if err != nil {
				return err
			}
			if asJSON {
				err = printJSON(command.OutOrStdout(), shards)
			} else {
				printLostShards(command.OutOrStdout(), shards)
			}
			return errors.Join(err, checkRebuilt(shards, options.Confirm))
		}),
	}
	connection.addFlags(command)
	command.Flags().BoolVar(&options.Confirm, "confirm", false, "rebuild the shards whose survivors provably hold every acknowledged write")
	command.Flags().BoolVar(&options.AssumeIntactDisks, "assume-intact-disks", false,
		"with --confirm, also rebuild the shards that lose acknowledged writes only if a survivor's disk was restored from a copy or damaged")
	command.Flags().BoolVar(&options.AcceptDataLoss, "accept-data-loss", false, "with --confirm, also rebuild the shards that may lose acknowledged writes")
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func printLostShards(output io.Writer, shards []admin.LostShard) {
	if len(shards) == 0 {
		fmt.Fprintf(output, "No shard has been without a majority for %v.\n", journal.LostShardDelay)
	}
	for _, shard := range shards {
		fmt.Fprintf(output, "Shard %d: %d of %d voters are reachable (%s).\n", shard.ID, len(shard.Survivors), shard.VoterCount, strings.Join(shard.Survivors, ", "))
		if len(shard.AbsentVoters) > 0 {
			fmt.Fprintf(output, "  It waits for %s.\n", strings.Join(shard.AbsentVoters, ", "))
		}
		if 2*len(shard.AbsentVoters) > shard.VoterCount {
			fmt.Fprintln(output, "  They are a majority, and may still serve it behind a partition: check 'tyto status' on them.")
		}
		if len(shard.RolledBackSurvivors) > 0 {
			fmt.Fprintf(output, "  The journal disks of these nodes were rolled back or damaged: %s.\n", strings.Join(shard.RolledBackSurvivors, ", "))
		}
		if len(shard.SupersededNodes) > 0 && len(shard.Survivors) > 0 && !shard.IsRebuilt {
			fmt.Fprintf(output, "  Note: %s.\n", admin.DescribeSupersededNodes(shard.Survivors, shard.SupersededNodes))
		}
		if shard.IsInterrupted {
			fmt.Fprintln(output, "  An earlier rebuild has not finished.")
		}
		switch {
		case len(shard.Survivors) == 0:
			fmt.Fprintln(output, "  It cannot be rebuilt until one of them returns.")
		case shard.OverlappingShard != 0:
			fmt.Fprintf(output, "  It has absorbed shard %d, which was rebuilt without that merge. A rebuild deletes its own rows from that shard's first key on.\n",
				shard.OverlappingShard)
		case shard.IsRangeRolledBack:
			fmt.Fprintln(output, "  It was rolled back to before a split or a merge that the cluster map lists. The writes since then are missing.")
		case shard.MayLoseWrites && shard.HasMajority:
			fmt.Fprintf(output, "  Writes may be missing, but only if the journal disk of one of these nodes was restored from a copy or damaged: %s.\n",
				strings.Join(shard.UnrestoredSurvivors, ", "))
		case shard.MayLoseWrites:
			fmt.Fprintf(output, "  Writes after log entry %d may be missing. A survivor last heard from a leader, or restarted, %.0f s ago.\n",
				shard.LastIndex, shard.LeaderlessSeconds)
			fmt.Fprintln(output, "  A voter that returns with such writes after a rebuild keeps them, and is reported as diverged.")
		default:
			fmt.Fprintln(output, "  The survivors hold every acknowledged write.")
		}
		if shard.IsRebuilt {
			fmt.Fprintf(output, "  Rebuilt from %s, with the voters %s.\n", shard.Survivors[0], strings.Join(shard.NewVoters, ", "))
		} else if shard.Error != "" {
			fmt.Fprintf(output, "  The rebuild failed: %s\n", shard.Error)
		}
	}
}

func checkRebuilt(shards []admin.LostShard, isConfirmed bool) error {
	for _, shard := range shards {
		switch {
		case shard.IsRebuilt:
		case !isConfirmed:
			return errors.New("nothing was changed: add --confirm to rebuild")
		case shard.Error == "" && shard.HasMajority && !shard.IsRangeRolledBack:
			return fmt.Errorf("shard %d was not rebuilt: it needs --assume-intact-disks or --accept-data-loss", shard.ID)
		case shard.Error == "":
			return fmt.Errorf("shard %d was not rebuilt: it needs --accept-data-loss", shard.ID)
		default:
			return fmt.Errorf("shard %d was not rebuilt: %s", shard.ID, shard.Error)
		}
	}
	return nil
}
