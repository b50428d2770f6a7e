-- Holds the best adjacent free seats of a block: in the first row that has room, as near its middle as
-- they can be.
--
--   KEYS  block, order           such as {gig:stalls} and order:{gig:stalls}:ann-1
--   ARGV  rows, seats in a row, seats wanted, value, milliseconds [, version of the block's key
--         [, version of the order's key]]
--
-- It replies {row, first seat, version}, or null if no such seats are free. Rows and seats count from 1,
-- and a seat's key is block:row:seat. The seats are set to the value, which should name the order, as
-- CAS.SET would do it. So they end together, and are confirmed or released by their version.
--
-- The order's key is a receipt, which lasts as long as the hold would. The same request gets the same
-- reply for as long as the hold is untouched. Any other use of the order gets the error ORDERUSED. If the caller
-- has closed the order, by setting that key to "closed", the reply is null.
--
-- A stock client first opens the order, by setting its key to "open", and gives that version as the seventh
-- argument. Seats are then taken only while the key is unchanged. That version never comes back, so a copy of
-- the request takes nothing, however late it is. The Go client's requests have deadlines, and need no such thing.
--
-- With five arguments, it searches the seats themselves from the first row. The sixth lets a crowd share
-- that work. Read it with CAS.GET, afresh for every request, and after freeing any seats of your own.
-- Searches leave what they found in the block's key, and the version tells which of them were made after
-- that read, while this caller was already waiting. No older search is believed, so it does not matter
-- how seats are freed. Null then means that there was no room at one instant since the read, and a better
-- place is passed over only if it has come free since the read.

-- Within these bounds a search fits the limits of a script, however full the block is.
local maxSeats, maxWanted, maxNameBytes, maxValueBytes = 2000, 100, 200, 1024
local maxMilliseconds, maxVersion = 366 * 24 * 60 * 60 * 1000, 2 ^ 53
-- A note is of use only to requests that are already under way.
local noteMilliseconds = 1000

local function wholeNumber(text, least, most)
  local number = string.find(text, '^%d+$') and tonumber(text)
  return number and number >= least and number <= most and number
end

local function refuse(reason) return redis.error_reply('ERR ' .. reason) end

if #KEYS ~= 2 or #ARGV < 5 or #ARGV > 7 then
  return refuse('give a block and an order, then rows, seats in a row, seats wanted, value and milliseconds')
end
local block, order, value = KEYS[1], KEYS[2], ARGV[4]
local rows, width = wholeNumber(ARGV[1], 1, maxSeats), wholeNumber(ARGV[2], 1, maxSeats)
local wanted, lifetime = wholeNumber(ARGV[3], 1, maxWanted), wholeNumber(ARGV[5], 1, maxMilliseconds)
local sharesSearches = #ARGV >= 6
local versionRead = sharesSearches and wholeNumber(ARGV[6], 0, maxVersion)
local opened = ARGV[7] and wholeNumber(ARGV[7], 0, maxVersion)
if not (rows and width) or rows * width > maxSeats then
  return refuse('a block has whole numbers of rows and seats, and 1 to ' .. maxSeats .. ' seats in all; divide a larger one')
elseif not wanted then
  return refuse('ask for a whole number of seats, from 1 to ' .. maxWanted)
elseif not lifetime then
  return refuse('a hold lasts a whole number of milliseconds, from 1 to a year')
elseif sharesSearches and not versionRead then
  return refuse("the sixth argument is the version of the block's key, as CAS.GET has just given it")
elseif ARGV[7] and not opened then
  return refuse("the seventh argument is the version with which the order's key was opened")
elseif #block > maxNameBytes or #value > maxValueBytes then
  return refuse("a block's name may have " .. maxNameBytes .. ' bytes, and the value ' .. maxValueBytes)
elseif string.sub(order, 1, #block + 7) ~= 'order:' .. block .. ':' then
  return refuse("an order's key is order:, the block's key, a colon and its id")
end

local shape = ARGV[1] .. 'x' .. ARGV[2]
local request = shape .. ' ' .. ARGV[3] .. ' ' .. ARGV[5]
local remembered = redis.call('CAS.GET', order, block)
local receipt, receiptVersion = remembered[1][1], remembered[1][2]
local note, noteVersion = remembered[2][1], remembered[2][2]

local function seatKey(row, seat) return block .. ':' .. row .. ':' .. seat end

if receipt == 'closed' then
  return false
end

local isOpen = receipt == 'open' and receiptVersion == opened
if receipt == 'open' and not opened then
  return refuse("this order is open, so give the version of the block's key and then that of the order's key")
elseif opened and not receipt then
  return redis.error_reply('ORDERUSED this order has ended, or was never opened; use a new order')
end

-- The receipt was written together with its seats, so any seat with another version has changed since.
if receipt and not isOpen then
  local row, first, earlierRequest = string.match(receipt, '^(%d+):(%d+) (.*)$')
  if earlierRequest ~= request then
    return redis.error_reply('ORDERUSED this order has made another request; use a new order')
  end
  for seat = tonumber(first), first + wanted - 1 do
    local found = redis.call('CAS.GET', seatKey(row, seat))[1]
    if found[1] ~= value or found[2] ~= receiptVersion then
      return redis.error_reply("ORDERUSED this order's hold has another value, or has been confirmed, released or changed; use a new order")
    end
  end
  return {tonumber(row), tonumber(first), receiptVersion}
end

-- A note such as "40x25 since 41: 2=7 4=41" says that, after the block's key had version 41, a search for
-- two seats found no room before row 7, and one for four seats found none at all.
local noteShape, since, findings = string.match(note or '', '^(%S+) since (%d+):(.*)$')
local believesNote = sharesSearches and noteShape == shape and versionRead <= tonumber(since)
if not believesNote then
  since = string.format('%.0f', noteVersion)
  findings = ''
end
local firstRow = 1
for party, row in string.gmatch(findings, '(%d+)=(%d+)') do
  if tonumber(party) <= wanted then
    firstRow = math.max(firstRow, tonumber(row))
  end
end
if firstRow > rows then
  return false
end

-- A hold that runs out frees its seats without a write, and so without a version. A note must
-- therefore end before any hold that its searches have met. Both are durations, so no system clock comes into it.
local noteLasts = believesNote and redis.call('PTTL', block) or noteMilliseconds
local keepsTimer = believesNote

local function noteNoRoomBefore(row)
  if sharesSearches and row ~= firstRow and noteLasts > 0 then
    local finding = ' ' .. wanted .. '='
    local text = shape .. ' since ' .. since .. ':' .. string.gsub(findings, finding .. '%d+', '') .. finding .. row
    redis.call('SET', block, text, unpack(keepsTimer and {'KEEPTTL'} or {'PX', noteLasts}))
  end
end

-- Returns the last seat from low to high that is taken, or nil.
local function lastTaken(rowPrefix, low, high)
  for seat = high, low, -1 do
    local left = redis.call('PTTL', rowPrefix .. seat) -- -2 if free, -1 if it has no timer
    if left >= 0 and left <= noteLasts then
      noteLasts, keepsTimer = left - 1, false -- PTTL may have rounded up.
    end
    if left ~= -2 then
      return seat
    end
  end
end

-- Returns the first seat of the free place nearest the middle of a row, or nil. It looks at each place
-- from its far end, since a taken seat there rules out the most places, and reads no seat twice.
local function bestIn(row)
  local rowPrefix, ideal = seatKey(row, ''), (width - wanted) / 2 + 1
  local best, first, unread = nil, 1, 1
  while first + wanted - 1 <= width do
    local taken = lastTaken(rowPrefix, unread, first + wanted - 1)
    unread = first + wanted
    if taken then
      first = taken + 1
    else
      if not best or math.abs(first - ideal) < math.abs(best - ideal) then
        best = first
      end
      first = first + 1
    end
  end
  return best
end

local function hold(row, first)
  local command = {'CAS.SET', order, receiptVersion, row .. ':' .. first .. ' ' .. request}
  for seat = first, first + wanted - 1 do
    table.insert(command, seatKey(row, seat))
    table.insert(command, 0)
    table.insert(command, value)
  end
  table.insert(command, 'PX')
  table.insert(command, lifetime)
  return {row, first, redis.call(unpack(command))}
end

-- The rows that the note rules out come last. "No room" must be true of every row at one instant.
for i = 0, rows - 1 do
  local row = (firstRow - 1 + i) % rows + 1
  local first = bestIn(row)
  if first then
    noteNoRoomBefore(row)
    return hold(row, first)
  end
end
noteNoRoomBefore(rows + 1)
return false
