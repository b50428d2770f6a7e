package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/network/auth"
)

func userCommand() *cobra.Command {
	return groupCommand("user", "Manage named users, each with a role, key prefixes and limits",
		addUserCommand(), setUserCommand(), rotateUserCommand(), revokeUserCommand(), listUsersCommand())
}

func addUserCommand() *cobra.Command {
	var user admin.User
	cmd := &cobra.Command{
		Use:     "add NAME",
		Short:   "Add a user, and print its password",
		Example: "  tutti user add sessions --role write --prefix sess: > sessions.password",
	}
	cmd.Flags().StringVar(&user.Role, "role", "", "read, write or admin")
	cmd.Flags().StringArrayVar(&user.Prefixes, "prefix", nil, "confine the user to keys that start with this `text`; repeat the flag for more (default: all keys)")
	limitFlags(cmd, &user)
	cmd.MarkFlagRequired("role")
	return passwordCommand(cmd, func(o operate.Operator, ctx context.Context, name, password string) error {
		user.Name, user.Role = name, strings.ToLower(user.Role)
		if _, meant := os.LookupEnv("TUTTI_PREFIX"); meant && len(user.Prefixes) == 0 {
			return errors.New("TUTTI_PREFIX is empty, so no user was added: give it a prefix, or unset it if the user is to have all keys")
		}
		for i, prefix := range user.Prefixes {
			user.Prefixes[i] = prefixOf(prefix)
		}
		return o.AddUser(ctx, user, password)
	})
}

func limitFlags(cmd *cobra.Command, user *admin.User) {
	cmd.Flags().Var((*byteSize)(&user.MaxMemory), "max-memory", "refuse growth once the keys under the user's prefixes take this much, such as 2GiB, with each counted once; 0 is no limit")
	cmd.Flags().Int64Var(&user.MaxWrites, "max-writes", 0, "refuse writes beyond this `number` a second in the whole cluster, but never a delete, a confirm or a release; 0 is no limit")
}

func setUserCommand() *cobra.Command {
	var user admin.User
	cmd := &cobra.Command{
		Use:     "set NAME",
		Short:   "Change a user's limits; one that is not given stays as it is",
		Example: "  tutti user set arena --max-memory 4GiB --max-writes 20000",
		Args:    cobra.ExactArgs(1),
	}
	limitFlags(cmd, &user)
	cmd.MarkFlagsOneRequired("max-memory", "max-writes")
	ifGiven := func(flag string, value *int64) *int64 {
		if cmd.Flags().Changed(flag) {
			return value
		}
		return nil
	}
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, args []string) error {
		return o.SetLimits(ctx, args[0], ifGiven("max-memory", &user.MaxMemory), ifGiven("max-writes", &user.MaxWrites))
	})
}

// prefixOf also takes a pattern as Redis's users write it: sess:* or, in an ACL, ~sess:*.
func prefixOf(text string) string {
	if prefix, isPattern := strings.CutSuffix(text, "*"); isPattern {
		return strings.TrimPrefix(prefix, "~")
	}
	return text
}

func rotateUserCommand() *cobra.Command {
	return passwordCommand(&cobra.Command{
		Use:   "rotate NAME",
		Short: "Give a user another password, and print it; the earlier ones work until they are revoked",
	}, operate.Operator.RotatePassword)
}

// passwordCommand has cmd give a user a new password. Only that goes to standard output, so that it can be sent to a file.
func passwordCommand(cmd *cobra.Command, give func(o operate.Operator, ctx context.Context, name, password string) error) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	file := cmd.Flags().String("new-password-file", "", "take the user's password from this `file`, and print none (default: a random one)")
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, args []string) (err error) {
		password := rand.Text()
		if *file != "" {
			if password, err = auth.ReadPassword(*file); err != nil {
				return err
			}
		}
		if err := auth.CheckNewPassword(password); err != nil {
			return err
		}
		o.Out = cmd.ErrOrStderr()
		if err = give(o, ctx, args[0], password); err == nil && *file == "" {
			// In a file, a line end would become part of the password once a Secret is made from it.
			if term.IsTerminal(int(os.Stdout.Fd())) {
				password += "\n"
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), password)
		}
		return err
	})
}

func revokeUserCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Delete a user, or some of its passwords, and close the connections that used them",
		Args:  cobra.ExactArgs(1),
	}
	old := cmd.Flags().Bool("old-passwords", false, "keep the user, and its newest password")
	numbers := cmd.Flags().IntSlice("number", nil, "keep the user, and revoke only the password with this `number` in \"tutti user list\"")
	cmd.MarkFlagsMutuallyExclusive("old-passwords", "number")
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, args []string) error {
		switch {
		case *old || len(*numbers) > 0:
			return o.RevokePasswords(ctx, args[0], *numbers)
		case cmd.Flags().Changed("old-passwords"):
			return errors.New("--old-passwords=false names no password, so nothing was revoked")
		}
		return o.RevokeUser(ctx, args[0])
	})
}

func listUsersCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the users, with their rights, what they use, and the numbers of their passwords", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, _ []string) error { return o.ListUsers(ctx, *asJSON) })
}
