package fair

// line is a container/heap whose elements know their places in it. One that leaves is given the place -1.
type line[T interface {
	Before(T) bool
	Place(index int)
}] []T

func (h line[T]) Len() int           { return len(h) }
func (h line[T]) Less(i, j int) bool { return h[i].Before(h[j]) }

func (h line[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].Place(i)
	h[j].Place(j)
}

func (h *line[T]) Push(x any) {
	x.(T).Place(len(*h))
	*h = append(*h, x.(T))
}

func (h *line[T]) Pop() any {
	end := len(*h) - 1
	last := (*h)[end]
	last.Place(-1)
	clear((*h)[end:])
	*h = (*h)[:end]
	return last
}
