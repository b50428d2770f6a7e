-- Every random program starts with this. It hides only what differs between two runs of Redis itself,
-- and what docs/scripts.md lists as different.
-- Redis's collector would change the layout of a table with deleted fields at some chance moment.
pcall(function() collectgarbage('stop') end)
local log, calls, protected = {}, 0, 0
-- show tells all that can be seen of a value: every digit, a table's length and the order of its fields.
local function show(v, depth)
  if type(v) == 'number' then return ('%.17g'):format(v) end
  if type(v) == 'string' then return '"' .. v end
  if type(v) ~= 'table' then return type(v) == 'function' and 'f' or tostring(v) end
  if depth == 2 or v == string then return 't' end
  local s = '{' .. #v
  for key, value in next, v do
    if key ~= 'ignore_error_stats_update' then s = s .. ' ' .. show(key, 2) .. '=' .. show(value, depth + 1) end
  end
  return s .. '}'
end
local function out(...)
  local s, all = '', {...}
  for i = 1, #log < 100 and select('#', ...) or 0 do s = s .. show(all[i], 0) .. ', ' end
  if #log < 100 then log[#log + 1] = s end
  return ...
end
-- tick ends recursion.
local function tick() calls = calls + 1 if calls > 60 then error('enough', 0) end end
local function try(f, ...) calls = 0 out(pcall(f, ...)) end
-- guarded keeps pcall and xpcall within their limit of nesting.
local function leave(...) protected = protected - 1 return ... end
local function guarded(protect, ...) if protected < 10 then protected = protected + 1 return leave(protect(...)) end end
-- A handler that keeps failing is called until the stack is full, which is sooner in Tutti.
local function limited(handler) local n = 0 return function(e) n = n + 1 if n > 3 then return 'gave up' end return handler(e) end end
-- Tables and functions are told apart by their addresses, so they are neither keys nor printed.
local function plain(v) if type(v) == 'table' or type(v) == 'function' or v == cjson.null then return type(v) end return v end
-- C's and Go's mathematical functions can differ in the last bit.
local function rough(x) return x == x and x + 0 ~= 1 / 0 and x + 0 ~= -1 / 0 and ('%.7e'):format(x * 1.0123456789 + 0.123456789) or x end
-- The errors of cjson.decode are worded differently.
local function decode(s) local ok, v = pcall(cjson.decode, s) if ok then return v end return 'bad JSON' end
local function many(n) return unpack({10, 'b', nil, 4.5, false, 6}, 1, n) end
local k, n1, n2, n3, s1, s2, v1, v2 = 1, 1, 2, 7, 'seat:12 row A', '10', nil, true
local t1, t2, o1, o2, later = {3, 1, 2}, {5, 6, x = 4, y = 'why'}, {1}, {x = 2}, {}
local f1, f2 = function(...) return ... end, function(x) n1 = n2 n2 = n3 t1, t2 = t2, t1 return 3, x end
