-- Holds the best adjacent free seats of a block: in the first row that has room, as near its middle as
-- they can be.
--
--   KEYS  block, order           such as {gig:stalls} and {gig:stalls}:order:ann-1
--   ARGV  rows, seats in a row, seats wanted, value, milliseconds
--
-- It replies {row, first seat, version}, or null if no such seats are free. Rows and seats count from 1,
-- and a seat's key is block:row:seat. The seats are set to the value as CAS.SET would do it, so they end
-- together, and are confirmed by their version. The order's key remembers the reply for as long as the
-- hold would last, so the same request can safely be sent again.
--
-- Only the seats' keys say whether they are free. The block's key holds a map of those that are known to
-- be taken, which spares each latecomer from reading them all. The map ends before any hold on it does.
-- Whoever frees a seat sooner than that must correct or delete the map in the same write, as release.lua does.
-- Otherwise the seat may be overlooked until the map ends, which it does after a second at the most.

local block, order = KEYS[1], KEYS[2]
local rows, width, wanted = tonumber(ARGV[1]), tonumber(ARGV[2]), tonumber(ARGV[3])
local value, lifetime = ARGV[4], tonumber(ARGV[5])
if not (order and rows and width and wanted and lifetime) or math.min(rows, width, wanted) < 1 then
  return redis.error_reply('ERR give a block and an order, then rows, seats in a row, seats wanted, value and milliseconds')
end

local earlier = redis.call('CAS.GET', order)[1]
if earlier[1] then
  local row, first = string.match(earlier[1], '(%d+):(%d+)')
  return {tonumber(row), tonumber(first), earlier[2]}
end

-- The map has a line for each row, with x for a seat that is taken and a dot for one that may be free.
local gap, lineLength = string.rep('.', wanted), width + 1
local map = redis.call('GET', block)
local isMapped = map and #map == rows * lineLength
if isMapped and not string.find(map, gap, 1, true) then
  return false
end

local time = redis.call('TIME')
local now = time[1] * 1000 + math.floor(time[2] / 1000)
local mapEnds = now + 1000
if isMapped then
  mapEnds = redis.call('PEXPIRETIME', block)
else
  map = string.rep(string.rep('.', width) .. '\n', rows)
end

local function seatKey(row, seat) return block .. ':' .. row .. ':' .. seat end

local function readRow(row)
  local marks, prefix = {}, seatKey(row, '')
  for seat = 1, width do
    local ends = redis.call('PEXPIRETIME', prefix .. seat) -- -2 if free, -1 if sold
    marks[seat] = ends == -2 and '.' or 'x'
    if ends > 0 then
      mapEnds = math.min(mapEnds, ends - 1)
    end
  end
  return table.concat(marks)
end

-- Returns the first seat of the gap nearest the middle of a line, or nil.
local function bestIn(line)
  local ideal, best = (width - wanted) / 2 + 1, nil
  local first = string.find(line, gap, 1, true)
  while first and (not best or math.abs(first - ideal) < math.abs(best - ideal)) do
    best = first
    first = string.find(line, gap, first + 1, true)
  end
  return best
end

local function hold(row, first)
  local command = {'CAS.SET', order, 0, row .. ':' .. first}
  for seat = first, first + wanted - 1 do
    table.insert(command, seatKey(row, seat))
    table.insert(command, 0)
    table.insert(command, value)
  end
  table.insert(command, 'PX')
  table.insert(command, lifetime)
  mapEnds = math.min(mapEnds, now + lifetime - 1)
  return {row, first, redis.call(unpack(command))}
end

local held = false
local candidate = string.find(map, gap, 1, true)
while candidate and not held do
  local row = math.floor((candidate - 1) / lineLength) + 1
  local line = readRow(row)
  local first = bestIn(line)
  if first then
    held = hold(row, first)
    line = string.sub(line, 1, first - 1) .. string.rep('x', wanted) .. string.sub(line, first + wanted)
  end
  map = string.sub(map, 1, (row - 1) * lineLength) .. line .. string.sub(map, row * lineLength)
  candidate = string.find(map, gap, row * lineLength, true)
end
redis.call('SET', block, map, 'PXAT', math.max(mapEnds, 1))
return held
