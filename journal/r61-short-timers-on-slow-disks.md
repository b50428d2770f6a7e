# A basket that set a short timer never committed on slow disks

An independent test found it. With syncs of 100 ms, all of 40 requests across slots with `PX 100` failed.

A request must take effect before a timer that it sets is due, but had at least 100 ms. Every attempt met that same limit. It now has twice its age besides, so the second attempt has longer than the first took. `TestABasketThatSetsAShortTimerCommitsOnSlowDisks` shows it. Such a request still costs one attempt more.
