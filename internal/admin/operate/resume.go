package operate

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/base/wait"
)

// This file has the settings that say how an ensemble resumes after a power cut.

// SetResumeAfter sets how long a restarted ensemble waits for its last peer.
func (o Operator) SetResumeAfter(ctx context.Context, d time.Duration) error {
	return o.setResuming(ctx, admin.Command{Verb: admin.SetResumeAfter, ResumeAfter: d}, resumeAfter, d == 0)
}

// SetResumeWithMajority sets whether any majority of restarted peers may go on.
func (o Operator) SetResumeWithMajority(ctx context.Context, on bool) error {
	return o.setResuming(ctx, admin.Command{Verb: admin.SetResumeWithMajority, ResumeWithMajority: on}, resumeWithMajority, !on)
}

// resumeSetting is one that is off only when every node has heard.
type resumeSetting struct {
	// flag followed by off turns it off.
	flag, off string
	in        func(*admin.Status) string
}

var (
	resumeAfter        = resumeSetting{"--resume-after", " 0", func(s *admin.Status) string { return s.ResumeAfter }}
	resumeWithMajority = resumeSetting{"--resume-with-majority", "=false", func(s *admin.Status) string { return s.ResumeWithMajority }}
)

// setResuming changes a setting. To turn one off, it waits until every node has heard, and has the root record that.
// It believes no status from before the change, whose node may never have heard that the setting was on.
func (o Operator) setResuming(ctx context.Context, change admin.Command, setting resumeSetting, off bool) error {
	plan, err := o.do(ctx, change)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(hearingTimeout)
	for {
		status, err := o.Client.Status(ctx, false)
		if err != nil {
			return fmt.Errorf("%s may not be in force as given, so run this again: %w", setting.flag, err)
		}
		current := status.Confirmed && status.Revision >= plan.Revision
		if current && setting.in(status) != admin.TurningOff {
			o.say("After a power cut, an ensemble %s.", resuming(status))
			return nil
		}
		if current && len(status.ResumeUnheard) == 0 {
			_, err = o.do(ctx, admin.Command{Verb: admin.ConfirmResumeOff, Seen: status.Revision})
		}
		if err != nil || time.Now().After(deadline) || !wait.For(ctx, pollEvery) {
			if !off {
				return err
			}
			return errors.Join(errors.New(setting.notOffYet(status.ResumeUnheard)), err)
		}
	}
}

// notOffYet says what is left to do while a setting is being turned off.
func (s resumeSetting) notOffYet(unheard []string) string {
	again := "tutti set " + s.flag + s.off
	if len(unheard) == 0 {
		return s.flag + " is NOT OFF YET; to finish: " + again
	}
	return fmt.Sprintf("%s is NOT OFF YET, because %s may not have heard; start them or, if they are destroyed, declare them lost, and then: %s",
		s.flag, strings.Join(unheard, ", "), again)
}

// resuming says what an ensemble does after a power cut.
func resuming(s *admin.Status) string {
	switch {
	case s.ResumeWithMajority == "true":
		return "goes on with any majority of its peers, so one old disk that nobody notices can lose sales"
	case s.ResumeWithMajority == admin.TurningOff:
		return "may still go on with any majority of its peers"
	case s.ResumeAfter == time.Duration(0).String():
		return "waits for all its peers"
	case s.ResumeAfter == admin.TurningOff:
		return "may still go on without one missing peer"
	}
	return "goes on without one missing peer after " + s.ResumeAfter
}

// otherChoice tells the founder of a cluster what else it could do.
func otherChoice(s *admin.Status) string {
	if s.ResumeWithMajority == "true" || s.Peers < 3 {
		return ""
	}
	return " With `tutti set --resume-with-majority` a majority is enough, but one old disk can then lose sales."
}
