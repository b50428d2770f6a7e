# W44 and L2: pipelined requests across slots changed places

With no fault, an independent test saw the second of two pipelined `MGET`s give the older value in 6 to 17% of tries. A review saw the second of two baskets take the last place of a pool in 41 of 300.

**The cause.** Reads, guards and takes were taken to commute. They do not when somebody else writes in between, or one place is left.

**The fix.** A request across slots [takes its turn in each slot](admission.md), whatever its verbs. One connection's baskets on one pool fell from about 3,900 a second to 450.

**Tests.** `gateway.TestRequestsAcrossSlotsKeepTheirOrderWhateverTheirVerbs`, and `sim.TestGateways`.
