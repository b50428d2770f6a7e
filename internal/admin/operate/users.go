package operate

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/network/auth"
)

func (o Operator) users(ctx context.Context, latest bool) (*admin.Users, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return o.Client.Users(ctx, latest)
}

// changeUser returns the user as it is afterwards, which is zero if it is gone.
func (o Operator) changeUser(ctx context.Context, verb admin.Verb, user admin.User, password string) (admin.User, error) {
	return o.makeChange(ctx, admin.UserChange{Verb: verb, User: user}, password)
}

func (o Operator) makeChange(ctx context.Context, change admin.UserChange, password string) (admin.User, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	after, err := o.Client.ChangeUser(ctx, change, password)
	if err != nil {
		return admin.User{}, err
	}
	switch unheard := strings.Join(after.Unheard, ", "); {
	case unheard == "":
	case change.Verb.Revokes():
		return admin.User{}, fmt.Errorf("the revocation is saved, but these nodes have not confirmed it, and may accept what was revoked until they are back in touch: %s. "+
			"Start or reconnect them, or make sure that they stay off. There is no need to revoke again", unheard)
	default:
		o.say("These nodes may not have heard, and go by the earlier users until they are back in touch: %s.", unheard)
	}
	user, _ := after.Named(change.User.Name)
	return user, nil
}

// AddUser makes a named user with one password.
func (o Operator) AddUser(ctx context.Context, user admin.User, password string) error {
	user, err := o.changeUser(ctx, admin.AddUser, user, password)
	if err == nil {
		o.say("%s has the role %s, on %s.", user.Name, user.Role, keysOf(user))
	}
	if user.MaxMemory > 0 || user.MaxWrites > 0 {
		o.print().limits(user)
	}
	return err
}

// SetLimits changes those of a user's limits that are not nil.
func (o Operator) SetLimits(ctx context.Context, name string, memory, writes *int64) error {
	user, err := o.makeChange(ctx, admin.UserChange{Verb: admin.SetLimits, User: admin.User{Name: name}, MaxMemory: memory, MaxWrites: writes}, "")
	if err == nil {
		o.print().limits(user)
	}
	return err
}

func (p printer) limits(user admin.User) {
	memory, writes := "any amount of memory", "any number of writes"
	if user.MaxMemory > 0 {
		memory = size(user.MaxMemory) + " of memory"
	}
	if user.MaxWrites > 0 {
		writes = count(int(user.MaxWrites), "write")
	}
	p.say("%s may have %s, and make %s a second.", user.Name, memory, writes)
}

// RotatePassword gives a user one more password.
func (o Operator) RotatePassword(ctx context.Context, name, password string) error {
	user, err := o.changeUser(ctx, admin.AddPassword, admin.User{Name: name}, password)
	if err != nil {
		return err
	}
	o.say("%s has %s.", name, count(len(user.Passwords), "password"))
	if len(user.Passwords) > 1 {
		o.say("Once all its clients use the new one: tutti user revoke %s --old-passwords", name)
	}
	return nil
}

// latestUser returns a user as the root knows it, so that a mistyped name does not pass for a revocation.
func (o Operator) latestUser(ctx context.Context, name string) (admin.User, error) {
	if err := auth.CheckUserName(name); err != nil {
		return admin.User{}, err
	}
	list, err := o.users(ctx, true)
	if err != nil {
		return admin.User{}, err
	}
	return list.Named(name)
}

// RevokeUser deletes a user.
func (o Operator) RevokeUser(ctx context.Context, name string) error {
	user, err := o.latestUser(ctx, name)
	if err == nil {
		_, err = o.changeUser(ctx, admin.RevokeUser, user, "")
	}
	if err == nil {
		o.say("%s is revoked, and its connections are being closed.", name)
	}
	return err
}

// RevokePasswords takes away a user's passwords with the given numbers or, without any, all but the newest.
func (o Operator) RevokePasswords(ctx context.Context, name string, numbers []int) error {
	user, err := o.latestUser(ctx, name)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		if !slices.Contains(user.Passwords, number) {
			return fmt.Errorf("%s has no password number %d, so nothing was revoked. Its numbers: %s", name, number, numbersOf(user))
		}
	}
	if len(numbers) == 0 {
		numbers = user.Passwords[:max(len(user.Passwords)-1, 0)]
	}
	user, err = o.changeUser(ctx, admin.RevokePasswords, admin.User{Name: name, Passwords: numbers}, "")
	if err == nil {
		o.say("Revoked %s of %s. The numbers of those that are left: %s.", count(len(numbers), "password"), name, numbersOf(user))
	}
	return err
}

// ListUsers prints the named users. It needs no root.
func (o Operator) ListUsers(ctx context.Context, asJSON bool) error {
	list, err := o.users(ctx, false)
	if err != nil {
		return err
	}
	if asJSON {
		return json.NewEncoder(o.Out).Encode(list.Users)
	}
	table := tabwriter.NewWriter(o.Out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "USER\tROLE\tPASSWORD NUMBERS\tMEMORY\tWRITES/S\tKEYS")
	for _, user := range list.Users {
		memory, writes := useOf(user)
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", user.Name, user.Role, numbersOf(user), memory, writes, keysOf(user))
	}
	if err = table.Flush(); err == nil && slices.ContainsFunc(list.Users, func(u admin.User) bool { return u.Use == nil && u.Role != auth.Read.String() }) {
		o.say("What a user takes is counted once it has a limit, or another user may write too.")
	}
	return err
}

func useOf(user admin.User) (memory, writes string) {
	memory, writes = "-", "-"
	if user.Use != nil {
		memory, writes = size(user.Use.Memory), humanize.Comma(user.Use.Writes)
	}
	if user.MaxMemory > 0 {
		memory += " of " + size(user.MaxMemory)
	}
	if user.MaxWrites > 0 {
		writes += " of " + humanize.Comma(user.MaxWrites)
	}
	return memory, writes
}

func keysOf(user admin.User) string {
	if len(user.Prefixes) == 0 {
		return "all keys"
	}
	var quoted []string
	for _, prefix := range user.Prefixes {
		quoted = append(quoted, strconv.Quote(prefix))
	}
	return "keys that start with " + strings.Join(quoted, " or ")
}

func numbersOf(user admin.User) string {
	if len(user.Passwords) == 0 {
		return "none"
	}
	return strings.Trim(fmt.Sprint(user.Passwords), "[]")
}

// usersToSave returns what a backup keeps of the users.
func (o Operator) usersToSave(ctx context.Context) (saved []backup.User, err error) {
	list, err := o.users(ctx, false)
	if err != nil {
		return nil, err
	}
	for _, user := range list.Users {
		saved = append(saved, backup.User{Name: user.Name, Role: user.Role, Prefixes: user.Prefixes, MaxMemory: user.MaxMemory, MaxWrites: user.MaxWrites})
	}
	return saved, nil
}

// restoreUsers is safe to repeat.
func (o Operator) restoreUsers(ctx context.Context, saved []backup.User) error {
	for _, user := range saved {
		if _, err := o.changeUser(ctx, admin.AddUser, admin.User{Name: user.Name, Role: user.Role, Prefixes: user.Prefixes, MaxMemory: user.MaxMemory, MaxWrites: user.MaxWrites}, ""); err != nil {
			return err
		}
	}
	if len(saved) > 0 {
		o.say("The backup has %s, but no passwords. Give each its own again with: tutti user rotate NAME --new-password-file FILE", count(len(saved), "user"))
	}
	return nil
}
