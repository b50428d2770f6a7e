package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// inSight fails unless each element is wholly on the screen, with nothing over its middle.
func (b browser) inSight(selectors ...string) {
	b.t.Helper()
	for _, selector := range selectors {
		if !evaluate[bool](b, `(e => {
			const r = e.getBoundingClientRect(), top = document.elementFromPoint(r.x + r.width / 2, r.y + r.height / 2);
			return r.height > 0 && r.left >= 0 && r.top >= 0 && r.right <= innerWidth && r.bottom <= innerHeight && e.contains(top);
		})(document.querySelector(%q))`, selector) {
			b.t.Errorf("%s is out of sight", selector)
		}
	}
}

func (b browser) press(keys ...string) {
	for _, key := range keys {
		must(b.t, chromedp.Do(b.ctx, chromedp.KeyEvent(key)))
	}
}

func (b browser) tabTo(selector string) {
	b.t.Helper()
	eventually(b.t, func() error {
		if b.press(kb.Tab); !evaluate[bool](b, "document.activeElement.matches(%q)", selector) {
			return fmt.Errorf("the Tab key does not reach %s", selector)
		}
		return nil
	})
}

func TestThePageWorksOnSmallScreensAndByKeyboard(t *testing.T) {
	w := newWorld(t)
	address := freeAddress(t)
	w.startPart("", "-listen", address, "-hold", "1h")
	p := startProxy(t, address)

	for i, size := range [][2]int64{{390, 720}, {1366, 650}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			b := openWindow(t, p.address, size[0], size[1])
			seat := func(number int) string { return fmt.Sprintf("#seat-1-%d-%d", i+1, number) }
			if i == 1 {
				b.click("#zoom")
			}
			if width := evaluate[float64](b, "document.querySelector(%q).getBoundingClientRect().width", seat(9)); width < 24 {
				t.Errorf("a seat is %.1f pixels wide", width)
			}
			// A browser counts quick taps that are close together as one double or triple click.
			quickTaps := func() {
				for tap := range 3 {
					b.inSight(seat(9 + tap))
					evaluate[bool](b, "document.querySelector(%q).dispatchEvent(new MouseEvent('click', {detail: %d}))", seat(9+tap), tap+1)
				}
			}
			p.during(t, proxyFault{"/hold", false}, quickTaps, func() { b.inSight("#working", "#message", "circle.asked") })
			b.shows("#pay", "£285")
			b.click("#holds li:nth-child(2) button")
			b.shows("#pay", "£190")
			evaluate[bool](b, "block.value = 'floor', best.scrollIntoView(), true")
			b.click("#best")
			b.shows("#holds", "seat 9.*seat 11.*Standing for 2, £50")
			b.click(seat(9))
			b.shows("#message", "your own")
			b.inSight("#message", "#timer", "#pay", "#cancel")
			b.click("#pay")
			b.shows("#tickets", `^Order \w{26}`)

			b.shows("#order", "^$")
			w.awaitRest()
			receipt, err := http.Get(evaluate[string](b, "document.querySelector('#tickets a').href"))
			must(t, err)
			defer receipt.Body.Close()
			if text, _ := io.ReadAll(receipt.Body); !strings.Contains(string(text), "£240") || !strings.HasSuffix(string(text), "seat 11\nStanding\nStanding\n") {
				t.Errorf("without her cookie, the order's link shows %q", text)
			}
		})
	}

	t.Run("the smallest phone", func(t *testing.T) {
		b := openWindow(t, address, 320, 568)
		for _, label := range []string{"#status", "#zoom"} {
			b.inSight(label)
			if evaluate[bool](b, "document.querySelector(%q).getBoundingClientRect().bottom > view.getBoundingClientRect().top", label) {
				t.Errorf("%s covers part of the map", label)
			}
		}
	})

	t.Run("keyboard", func(t *testing.T) {
		b := openWindow(t, p.address, 1366, 650)
		b.tabTo("circle")
		b.press(kb.ArrowDown, kb.ArrowRight, kb.Enter, kb.ArrowDown, kb.ArrowDown, kb.ArrowUp, kb.ArrowLeft, " ")
		b.shows("#holds", "row 3, seat 11.*row 4, seat 10")
		b.tabTo("#count")
		b.press(kb.ArrowDown)
		b.tabTo("#best")
		p.during(t, proxyFault{"/hold", false}, func() { b.press(kb.Enter) }, func() { b.press(kb.Enter) })
		b.shows("#pay", "£475")
		if !evaluate[bool](b, "document.activeElement === best") {
			t.Error("the hold has dropped the keyboard's focus")
		}
		b.tabTo("#holds li:nth-child(4) button") // the middle one of three together
		b.press(kb.Enter)
		b.shows("#pay", "£380")
		b.tabTo("#pay")
		b.shows("#pay[aria-disabled=false]", "Pay")
		b.press(kb.Enter)
		b.shows("#recorded", "^3$")
		if left := evaluate[string](b, "standing.textContent"); left != "Standing £25: 196 left" {
			t.Errorf("the map says %q", left)
		}
	})
	w.audit()
}
