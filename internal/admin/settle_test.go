package admin

import (
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/address"
)

func TestWhichClustersHaveMostOfTheAddresses(t *testing.T) {
	at := func(hosts ...string) (list []address.Address) {
		for _, host := range hosts {
			list = append(list, address.Address{Host: host, HTTPPort: 7381})
		}
		return list
	}
	given := at("127.0.0.1", "127.0.0.2", "127.0.0.3")
	ours := identity{Cluster: "ours", Addrs: given}
	for name, c := range map[string]struct {
		first, last identity
		want        []string
	}{
		"one survivor":                   {identity{}, ours, []string{"ours"}},
		"a stranger beside it":           {identity{Cluster: "other", Addrs: given[:1]}, ours, []string{"ours"}},
		"a stranger alone":               {identity{Cluster: "other", Addrs: given[:1]}, identity{}, nil},
		"both have had the silent one":   {identity{Cluster: "other", Addrs: given[:2]}, ours, []string{"other", "ours"}},
		"a silent one known by its name": {identity{}, identity{Cluster: "ours", Addrs: at("localhost")}, []string{"ours"}},
	} {
		answers := map[address.Address]identity{}
		for at, is := range map[address.Address]identity{given[0]: c.first, given[2]: c.last} {
			if is.Cluster != "" {
				answers[at] = is
			}
		}
		got := withMost(given, answers, resolver(t.Context()))
		if slices.Sort(got); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
