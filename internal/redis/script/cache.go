package script

import (
	"bytes"
	"container/list"
	"sync"
)

// shelfBytes bounds the memory of each of a Cache's two shelves.
const shelfBytes = 16 << 20

// Cache remembers compiled scripts, and forgets the least recently used when it is full. Those that
// were loaded on purpose have a shelf of their own, so a client that makes up a new script for
// every EVAL cannot push them out. The zero Cache is empty, and it is safe for concurrent use.
type Cache struct {
	mu              sync.Mutex
	bySHA, bySource map[string]*cached
	loaded, seen    shelf
}

type shelf struct {
	order list.List // of *cached, most recently used first
	bytes int
}

type cached struct {
	script *Script
	shelf  *shelf
	place  *list.Element
}

// BySHA returns the script with a digest, in either case, or nil.
func (c *Cache) BySHA(sha []byte) *Script {
	var lower [40]byte
	if len(sha) != len(lower) {
		return nil
	}
	for i, digit := range sha {
		lower[i] = toLower(digit)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bySHA[string(lower[:])].use()
}

// BySource returns the script with a text, or nil.
func (c *Cache) BySource(source []byte) *Script {
	if len(source) > MaxSource {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bySource[string(source)].use()
}

func (e *cached) use() *Script {
	if e == nil {
		return nil
	}
	e.shelf.order.MoveToFront(e.place)
	return e.script
}

// Add remembers a script. Loaded says that a client has asked for that.
func (c *Cache) Add(script *Script, loaded bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bySHA == nil {
		c.bySHA = make(map[string]*cached)
		c.bySource = make(map[string]*cached)
	}
	if old := c.bySHA[script.SHA]; old != nil {
		// Two texts can be made to share a SHA-1 digest. The first keeps the name.
		if !loaded || !bytes.Equal(old.script.Source, script.Source) {
			return
		}
		c.remove(old)
	}
	e := &cached{script: script, shelf: &c.seen}
	if loaded {
		e.shelf = &c.loaded
	}
	e.place = e.shelf.order.PushFront(e)
	e.shelf.bytes += script.size
	c.bySHA[script.SHA] = e
	c.bySource[string(script.Source)] = e
	for e.shelf.bytes > shelfBytes {
		c.remove(e.shelf.order.Back().Value.(*cached))
	}
}

func (c *Cache) remove(e *cached) {
	e.shelf.order.Remove(e.place)
	e.shelf.bytes -= e.script.size
	delete(c.bySHA, e.script.SHA)
	delete(c.bySource, string(e.script.Source))
}

// Flush forgets every script.
func (c *Cache) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.bySHA {
		c.remove(e)
	}
}
