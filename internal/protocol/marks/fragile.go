package marks

import (
	"slices"
	"strconv"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A PoolTurn is how a write has left a pool that OF has made.
type PoolTurn struct {
	// Shown has no version if the pool is not shown. It has its value all the same.
	Shown table.Entry
	// Hangs is set if the pool has only marked claims. It then exists just while one of those does.
	Hangs bool
}

// A fragilePool has marked claims, and ends with its last claim.
type fragilePool struct {
	turn *PoolTurn
	// hungAt is the last write after which it hung on those.
	hungAt table.Seq
	// listedBy is what OpenParts.opened was when a doubt last put it among its keys.
	listedBy uint64
}

func (p *fragilePool) event() PartEvent {
	return PartEvent{OpenPart: &OpenPart{Keys: []string{string(p.turn.Shown.Key)}}, Kind: PoolTurns, Pool: p.turn}
}

// addPoolOf puts the pool of a claim in doubt if it is fragile, and then returns its key.
func (ds *OpenParts) addPoolOf(e table.Entry, d *followedPart, keys *table.Table) *string {
	c := table.ReadClaim(e)
	if c.Amount == 0 {
		return nil
	}
	if stored, _ := keys.Get(c.Pool); !kv.IsFragilePool(stored) {
		return nil
	}
	key := string(c.Pool)
	if ds.pools[key] == nil {
		put(&ds.pools, key, &fragilePool{turn: new(PoolTurn)})
	}
	if p := ds.pools[key]; p.listedBy != ds.opened {
		d.Keys, p.listedBy = append(d.Keys, key), ds.opened
	}
	return &key
}

// dropFirmPools leaves out those that have had other claims for as long as a doubt has lasted.
func (ds *OpenParts) dropFirmPools(d *followedPart) {
	for h := range d.allHidden {
		if h.Pool == nil {
			continue
		}
		if p := ds.pools[*h.Pool]; p == nil || p.hungAt < d.began {
			h.Pool = nil
		}
	}
}

// reviewPools looks at every one, since a pool's last firm claim can end without a write to the pool.
func (ds *OpenParts) reviewPools(events []PartEvent, keys *table.Table) []PartEvent {
	for key, known := range ds.pools {
		e, _ := keys.Get([]byte(key))
		if !kv.IsFragilePool(e) {
			delete(ds.pools, key)
		}
		if ds.tx == nil {
			ds.tx = new(kv.Txn)
		}
		ds.tx.Begin(kv.Basis{Keys: keys, Settled: true, Horizon: ds.horizon, CommittedHorizon: ds.horizon})
		capacity, hangs := kv.Pools{Txn: ds.tx}.Hangs(e)
		shown, present := e.Shown()
		if !present || ds.horizon.Ends(e) {
			shown = table.Entry{}
		}
		if hangs {
			known.hungAt = ds.seq
		}
		if hangs != known.turn.Hangs || hangs && shown.Version != known.turn.Shown.Version {
			if shown.Key, shown.Value = []byte(key), slices.Clone(shown.Value); hangs {
				shown.Value, shown.Kind = strconv.AppendInt(nil, capacity, 10), table.Plain
			}
			known.turn = &PoolTurn{shown, hangs}
			events = append(events, known.event())
		}
	}
	return events
}
