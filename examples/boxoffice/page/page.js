// The customer's order: what she asks for, what she holds, and what the Pay button would buy.
import {$, describe, hall, onSingleClick, pause} from './common.js';
import {drawHall, followHall, markMine, showBlock} from './map.js';

/** @import {Account, Hold, Order, Quote, Request} from './common.js' */

/** @type {Account} as the server last described it */
let account = {};
/** @type {Quote | undefined} what the Pay button pays for, while it is shown */
let quote;
let endsAt = 0; // when the open order runs out, on this browser's clock
let isOutOfDate = false; // the last look at the order had no answer
let isSurprise = false; // it has tickets that were not asked for here
/** @type {{order: string, message: string} | undefined} is told until she asks for something afresh, or that order is bought after all */
let failedPayment;
/** @type {string[]} the actions that have been asked for, of which the first is under way */
const unanswered = [];

// A click may be on its way to the Pay button as it was. So one that comes during a change, or within this long of it, asks for consent.
const rest = 700;
let restsUntil = 0;

/** @type {Record<string, string>} */
const progress = {hold: 'Holding…', drop: 'Releasing…', cancel: 'Releasing…', pay: 'Paying…'};

/**
 * The id lets the server tell a second copy of this request from a second request. The count lets it refuse a copy
 * that is so late that the id has been forgotten.
 * @param {Hold} hold
 */
function askForTickets(hold) {
  const id = crypto.getRandomValues(new Uint32Array(4)).join('-');
  return ask('hold', {Hold: {...hold, ID: id, After: account.Asked}});
}

let queue = Promise.resolve();

// The server finishes a payment even if the page is closed. So one that has no answer is kept here, for the next page to ask about.
const unansweredPayment = 'unanswered payment';
const orderEnded = 'Your order has ended, and its seats are on sale again.';
const outOfDate = 'The box office is not answering. This order may have been paid for, or have ended.';
const paymentInDoubt = 'It is not known yet whether your payment went through.';

function clearMessage() {
  failedPayment = undefined;
  $('message').textContent = '';
}

/** @param {string} news which goes after a failed payment's message, and never in its place */
function tell(news) {
  $('message').textContent = [...new Set([failedPayment?.message ?? news, news])].join(' ');
}

/**
 * Requests go one at a time, so that an old account never replaces a newer one.
 * @param {string} action
 * @param {Request} request
 * @param {boolean} isNew false if an earlier page may have sent it
 */
function ask(action, request = {}, isNew = true) {
  const seen = quote;
  // A refusal stays until she asks for something afresh, or one of several quick taps could fail unseen.
  if (action !== 'account' && !unanswered.includes('hold')) clearMessage();
  unanswered.push(action);
  if (action === 'pay') localStorage.setItem(unansweredPayment, JSON.stringify(request));
  drawButtons();
  queue = queue.then(async () => {
    const answer = await send(action, request, isNew);
    unanswered.shift();
    if (localStorage.getItem(unansweredPayment) === JSON.stringify(request)) localStorage.removeItem(unansweredPayment);
    if (answer) drawAnswer(action, request, answer, seen);
    drawButtons();
  });
  return queue;
}

/** @type {(action: string, request: Request, patience?: number) => Promise<Response>} */
const post = (action, request, patience = 15000) => fetch(action, {method: 'POST', body: JSON.stringify(request), signal: AbortSignal.timeout(patience)});

/** Another tab may pay for the order that is shown, or release it. This holds up no click, and gives way to any. */
async function followOrder() {
  for (;; await pause(2000)) {
    if (!account.Order || unanswered.length > 0) continue;
    const last = queue;
    const answer = await post('account', {}, 3000).then(response => response.ok && response.json()).catch(() => null);
    if (queue !== last) continue;
    if (answer) drawAnswer('account', {}, answer, quote);
    else isOutOfDate = true;
    drawButtons();
  }
}

/**
 * Every request is safe to repeat, and so is sent until it is answered. Only the answer tells what it did.
 * @param {string} action
 * @param {Request} request
 * @param {boolean} isNew
 * @returns {Promise<Account | null>}
 */
async function send(action, request, isNew) {
  const message = $('message').textContent;
  for (let isFirst = isNew; ; isFirst = false) {
    try {
      const response = await post(action, request);
      if (response.ok) {
        const answer = await response.json();
        $('message').textContent = message;
        return answer;
      }
      if (isFirst && (response.status === 400 || response.status === 403)) {
        $('message').textContent = 'The box office would not take that request. Please load the page again.';
        return null;
      }
    } catch {
      // No answer came, and the request may or may not have arrived.
    }
    const what = action === 'pay' ? paymentInDoubt : 'The box office has not answered.';
    tell(`${what} Asking again…`);
    await pause(500);
  }
}

/**
 * @param {string} action
 * @param {Request} request
 * @param {Account} answer
 * @param {Quote | undefined} seen what was shown when she asked
 */
function drawAnswer(action, request, answer, seen) {
  const shown = quote;
  const hasChanged = JSON.stringify([account.Order, account.Bought]) !== JSON.stringify([answer.Order, answer.Bought]);
  account = answer;
  isOutOfDate = false;
  endsAt = performance.now() + Date.parse(account.Order?.Ends) - Date.parse(account.Now);
  if (hasChanged) drawAccount();
  const isBought = (/** @type {string} */ id) => account.Bought?.some(order => order.ID === id);
  const hasEnded = shown && shown.Order !== quote?.Order && !isBought(shown.Order);
  const hasPaid = action === 'pay' && isBought(request.Quote.Order);
  if (failedPayment && isBought(failedPayment.order)) clearMessage();
  if (action === 'pay' && !hasPaid) {
    failedPayment = {order: request.Quote.Order, message: `${account.Refusal || orderEnded} Your payment did not go through.`};
    tell(failedPayment.message);
  } else if (account.Refusal) {
    tell(account.Refusal);
  } else if (hasEnded && action !== 'cancel' && action !== 'drop') {
    tell(orderEnded);
  }
  if (JSON.stringify(quote) === JSON.stringify(shown)) return;

  // Paying for what was not asked for here, or for another order than the one she was looking at, takes a second gesture.
  const asked = account.Wishes?.find(wish => wish.ID === request.Hold?.ID)?.Held;
  const hasNews = quote?.Holds.some(id => id !== asked && !shown?.Holds.includes(id)) && (shown || action !== 'account');
  const isReplaced = quote && (shown ?? seen) && (shown ?? seen).Order !== quote.Order;
  const wasRefused = quote && action === 'pay';
  const stillLacksConsent = quote && lacksConsent();
  isSurprise = Boolean(hasNews || (isSurprise && stillLacksConsent));
  $('consent').hidden = !(isSurprise || isReplaced || wasRefused || stillLacksConsent);
  $('agree').checked = false;
  if (shown) restsUntil = performance.now() + rest;
  if (isSurprise) $('order').scrollIntoView();
  if (hasPaid) $('tickets').querySelector(`a[href$="${request.Quote.Order}"]`).focus();
}

function lacksConsent() {
  return !$('consent').hidden && !$('agree').checked;
}

function drawButtons() {
  const busy = unanswered.find(action => action !== 'account');
  const loading = busy === 'pay' ? paymentInDoubt : 'Looking up your tickets…';
  const working = !account.Now && unanswered.length > 0 ? loading : progress[busy] ?? (isOutOfDate ? outOfDate : '');
  if ($('working').textContent !== working) $('working').textContent = working;
  $('best').ariaDisabled = unanswered.includes('hold'); // A disabled button would lose the keyboard's focus.
  // Pay is never quite disabled, or the Tab key would skip it and land on Release.
  $('pay').ariaDisabled = Boolean(busy || isOutOfDate || lacksConsent() || performance.now() < restsUntil);
  $('cancel').disabled = busy || (lacksConsent() && isSurprise);
}

/**
 * @param {Order | undefined} order
 * @returns {Hold[]} its seats one by one, and its holds of standing room
 */
function ticketsOf(order) {
  return (order?.Holds ?? []).flatMap(hold =>
    hold.Standing ? hold : Array.from({length: hold.Count}, (_, i) => ({...hold, First: hold.First + i, Count: 1})));
}

/** @param {(Node | string)[]} content */
function item(...content) {
  const element = document.createElement('li');
  element.append(...content);
  return element;
}

function drawAccount() {
  const order = account.Order;
  const bought = account.Bought ?? [];
  $('holds').replaceChildren(...ticketsOf(order).map(ticket => {
    const drop = Object.assign(document.createElement('button'), {textContent: '×', ariaLabel: `Release ${describe(ticket)}`});
    onSingleClick(drop, () => ask('drop', {Order: order.ID, Hold: ticket}));
    return item(describe(ticket), drop);
  }));
  $('tickets').replaceChildren(...bought.flatMap(purchase => [
    item(Object.assign(document.createElement('a'), {textContent: `Order ${purchase.ID}`, href: `orders/${purchase.ID}`})),
    ...ticketsOf(purchase).map(ticket => item(describe(ticket))),
  ]));
  $('order').hidden = $('till').hidden = !order;
  $('bought').hidden = bought.length === 0;
  // The button pays for what is drawn here, whatever has happened to the order since.
  quote = order ? {Order: order.ID, Holds: order.Holds.map(hold => hold.ID), Price: order.Price} : undefined;
  $('pay').textContent = `Pay £${quote?.Price}`;
  markMine(ticketsOf(order), bought.flatMap(ticketsOf));
  drawTimer();
}

function drawTimer() {
  const seconds = Math.ceil(Math.max(0, endsAt - performance.now()) / 1000);
  $('timer').textContent = `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, '0')}`;
}

hall.Blocks.forEach((block, index) => $('block').add(new Option(`${block.Title} £${block.Price}`, String(index), false, index === 1)));
$('block').add(new Option(`${hall.Floor.Title} £${hall.Floor.Price}`, 'floor'));
for (let count = 1; count <= hall.Limit; count++) {
  $('count').add(new Option(count === 1 ? '1 ticket' : `${count} tickets`, String(count), false, count === 2));
}
$('limit').textContent = hall.Limit;
onSingleClick($('best'), () => {
  if (unanswered.includes('hold')) return;
  const where = $('block').value === 'floor' ? {Standing: true} : {Block: Number($('block').value)};
  askForTickets({...where, Count: Number($('count').value)});
});
onSingleClick($('cancel'), () => ask('cancel', {Order: quote.Order}));
onSingleClick($('pay'), () => {
  if ($('pay').ariaDisabled !== 'true') ask('pay', {Quote: quote});
  else if (!unanswered.includes('pay') && !isOutOfDate) $('consent').hidden = $('agree').checked = false;
});
$('agree').onchange = () => {
  restsUntil = 0;
  drawButtons();
};
$('block').onchange = () => showBlock($('block').value);

drawHall(askForTickets);
followHall();
const payment = localStorage.getItem(unansweredPayment);
if (payment) ask('pay', JSON.parse(payment), false);
else ask('account');
followOrder();
setInterval(() => {
  drawTimer();
  drawButtons();
  if (account.Order && performance.now() >= endsAt && unanswered.length === 0) ask('account');
}, 250);
