package sim

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// serialModel runs the commands of TestPipelines one at a time. It shares no code with the product.
type serialModel struct {
	values     map[string]string
	capacities map[string]int
	claims     map[string]modelClaim
}

type modelClaim struct {
	pool   string
	amount int
}

func newSerialModel(before []string) *serialModel {
	m := &serialModel{values: map[string]string{}, capacities: map[string]int{}, claims: map[string]modelClaim{}}
	for _, line := range before {
		m.apply(strings.Fields(line), "OK")
	}
	return m
}

func atoi(word string) int {
	n, _ := strconv.Atoi(word)
	return n
}

func (m *serialModel) taken(pool string) (sum int) {
	for _, c := range m.claims {
		if c.pool == pool {
			sum += c.amount
		}
	}
	return sum
}

// get shows a fan's pool as its capacity, for as long as it has claims.
func (m *serialModel) get(key string) string {
	if m.taken(key) > 0 {
		return "4"
	}
	return cmp.Or(m.values[key], "<nil>")
}

// A leeway is as pipeline.leeway returns it.
type leeway func(pool string, takes bool) (less, more int)

// results returns those that a command may have. A refusal may name any clause that fails.
func (m *serialModel) results(w []string, l leeway) []string {
	switch w[0] {
	case "SET", "POOL.SET":
		return []string{"OK"}
	case "GET":
		return []string{m.get(w[1])}
	case "MGET":
		return []string{fmt.Sprintf("[%s %s]", m.get(w[1]), m.get(w[2]))}
	case "POOL.GET":
		return []string{fmt.Sprint([]int{m.capacities[w[1]], 0, m.taken(w[1])})}
	case "POOL.TAKE":
		return []string{map[bool]string{true: "won", false: "<nil>"}[m.taken(w[1])+atoi(w[3]) <= m.capacities[w[1]]]}
	}
	var results []string
	mayWin := true
	for i, c := range clausesOf(w) {
		mayPass, mayFail := m.fares(c, l)
		if mayWin = mayWin && mayPass; mayFail {
			results = append(results, fmt.Sprint([]int{0, i + 1}))
		}
	}
	if mayWin {
		results = append(results, "won")
	}
	return results
}

func (m *serialModel) fares(c []string, l leeway) (mayPass, mayFail bool) {
	less, more := l(c[1], c[0] == "TAKE")
	switch taken := m.taken(c[1]); c[0] {
	case "IFVER", "IFEQ":
		want := map[string]string{"IFVER": "<nil>", "IFEQ": c[2]}[c[0]]
		passes := m.get(c[1]) == want
		mayDiffer := taken > 0 && taken <= less // A later release may have ended the pool.
		return passes || mayDiffer, !passes || mayDiffer
	case "TAKE":
		capacity := m.capacities[c[1]]
		if len(c) > 4 {
			capacity = atoi(c[5])
		}
		return taken-less+atoi(c[3]) <= capacity, taken+more+atoi(c[3]) > capacity
	}
	return true, false
}

// apply makes the changes of a command that has had some result.
func (m *serialModel) apply(w []string, result string) {
	switch {
	case w[0] == "SET":
		m.values[w[1]] = w[2]
	case w[0] == "POOL.SET":
		m.capacities[w[1]] = atoi(w[2])
	case result != "won":
	case w[0] == "DEL":
		delete(m.values, w[1])
		delete(m.claims, w[1])
	case w[0] == "TAKE", w[0] == "POOL.TAKE":
		m.claims[w[2]] = modelClaim{w[1], atoi(w[3])}
	case w[0] == "CAS.DO":
		for _, c := range clausesOf(w) {
			m.apply(c, result)
		}
	}
}

func clausesOf(basket []string) (clauses [][]string) {
	for words := basket[2:]; len(words) > 0; {
		length := map[string]int{"IFVER": 3, "IFEQ": 3, "SET": 3, "DEL": 2, "TAKE": 4}[words[0]]
		if len(words) > length && words[length] == "OF" {
			length += 2
		}
		clauses, words = append(clauses, words[:length]), words[length:]
	}
	return clauses
}
