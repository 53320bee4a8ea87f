// One cell for each epoch, in the colour of its answer's condition.
import { epochTime } from '../../format.js';
import { cellOf, describe } from '../../parts/condition.js';
import { html } from '../../view.js';

export function Timeline({ answers, from, to, shown, onPick }) {
  const epochs = Array.from({ length: to - from + 1 }, (_, i) => from + i);
  return html`
    <div class="timeline ${epochs.length > 200 ? 'dense' : ''}" role="img" aria-label="Epochs. The left and right arrow keys step through them.">
      ${epochs.map((epoch) => {
        const answer = answers.get(epoch);
        return html`
          <i key=${epoch} class="cell ${cellOf(answer)} ${epoch === shown ? 'shown' : ''}" data-epoch=${epoch}
            title="${epochTime(epoch)}: ${answer ? describe(answer) : 'no answer'}" onClick=${() => answer && onPick(epoch)} />
        `;
      })}
    </div>
    <div class="row spread">${[0, 1, 2, 3, 4].map((i) => html`<small>${epochTime(Math.round(from + (i * (to - from)) / 4))}</small>`)}</div>
  `;
}
