package sim

import (
	"cmp"
	"fmt"
	"strconv"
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

func newSerialModel() *serialModel {
	return &serialModel{values: map[string]string{}, capacities: map[string]int{}, claims: map[string]modelClaim{}}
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

// run returns the results that a command may have. A refusal may name any clause that fails.
func (m *serialModel) run(w []string) []string {
	switch w[0] {
	case "SET":
		m.values[w[1]] = w[2]
	case "POOL.SET":
		m.capacities[w[1]] = atoi(w[2])
	case "GET":
		return []string{m.get(w[1])}
	case "MGET":
		return []string{fmt.Sprintf("[%s %s]", m.get(w[1]), m.get(w[2]))}
	case "POOL.GET":
		return []string{fmt.Sprint([]int{m.capacities[w[1]], 0, m.taken(w[1])})}
	case "POOL.TAKE":
		if m.basket(append([]string{"TAKE"}, w[1:]...))[0] != "won" {
			return []string{"<nil>"}
		}
		return []string{"won"}
	default:
		return m.basket(w[2:])
	}
	return []string{"OK"}
}

func (m *serialModel) basket(words []string) (refusals []string) {
	var writes []func()
	for clause := 1; len(words) > 0; clause++ {
		w, length, passes := words, 3, true
		switch w[0] {
		case "IFVER":
			passes = m.get(w[1]) == "<nil>"
		case "IFEQ":
			passes = m.get(w[1]) == w[2]
		case "SET":
			writes = append(writes, func() { m.values[w[1]] = w[2] })
		case "DEL":
			length, writes = 2, append(writes, func() {
				delete(m.values, w[1])
				delete(m.claims, w[1])
			})
		case "TAKE":
			capacity := m.capacities[w[1]]
			if length = 4; len(w) > 4 && w[4] == "OF" {
				length, capacity = 6, atoi(w[5])
			}
			passes = m.taken(w[1])+atoi(w[3]) <= capacity
			writes = append(writes, func() { m.claims[w[2]] = modelClaim{w[1], atoi(w[3])} })
		}
		if words = words[length:]; !passes {
			refusals = append(refusals, fmt.Sprint([]int{0, clause}))
		}
	}
	if refusals != nil {
		return refusals
	}
	for _, write := range writes {
		write()
	}
	return []string{"won"}
}
