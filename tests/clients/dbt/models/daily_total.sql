{{ config(materialized='incremental', unique_key='sold_on', grants={'select': [env_var('DBT_READER')]}) }}

select sold_on, sum(amount) as amount
from {{ ref('priced_sale') }}
{% if is_incremental() %}
where sold_on >= (select max(sold_on) from {{ this }})
{% endif %}
group by sold_on
