# Takes the steps of a purchase through redis-rb. buyers_test.go describes them.

require "json"
require "redis"

address, kind = ARGV
urls = address.split(",").map { |each| "redis://#{each}" }
tutti = nil
$stdout.sync = true
$stdin.each_line do |line|
  step, fan, key = line.split
  reply =
    case step
    when "open"
      options = { "careful" => { reconnect_attempts: 0 }, "hasty" => {} }.fetch(fan, { id: key })
      tutti = kind == "cluster" ? Redis.new(cluster: urls, **options) : Redis.new(url: urls[0], **options)
      nil
    when "watch" then tutti.watch(key)
    when "count" then tutti.incrby(key, 4242)
    when "tally" then tutti.multi { |transaction| transaction.incrby(key, 4242) && transaction.get(key) }[1]
    when "mget" then tutti.mget(*key.split(","))
    when "del" then tutti.del(*key.split(","))
    when "scan" then tutti.scan(0)
    when "eval" then tutti.eval(key, keys: ["f"])
    when "browse" then tutti.get(key)
    when "fill" then tutti.pipelined { |pipeline| 100.times { |i| pipeline.set(key, format("%01000d", i)) } }
    when "series" then tutti.pipelined { |pipeline| 40.times { |i| pipeline.append(key, "#{i},") } }.map { |length| length.is_a?(Integer) ? 1 : 0 }.join
    when "send" then tutti.call(*key.split(","))
    when "size" then tutti.dbsize
    when "buy" then tutti.multi { |transaction| transaction.set(key, fan) } == ["OK"]
    end
  puts({ reply: reply }.to_json)
rescue Redis::BaseError => e
  puts({ error: e.message }.to_json)
end
